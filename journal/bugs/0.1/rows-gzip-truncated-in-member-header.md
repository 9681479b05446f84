# A gzip file that ended inside a member's header was accepted

- **Found by:** A model tester's lead, and the test below showed it.
- **Symptom:** If a member ended at a boundary of the 64 KiB buffer, a file that was cut in the next header loaded without its remaining rows.
- **Cause:** The check looked for unread bytes, but the JDK had consumed the partial header and ignored its error.
- **Fix:** Commons Compress reads the members, and refuses any bytes after the last complete one.
- **Cost:** None.
- **Test:** `TextFilesTest`
