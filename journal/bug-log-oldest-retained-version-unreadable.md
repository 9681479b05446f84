# log-oldest-retained-version-unreadable

- **Found by:** A model tester.
- **Symptom:** **Open.** For a table that was created with its rows, `getOldestRetainedVersion()` and `describe` name the version of the `create` entry, which reads refuse with a message that names the next one.
- **Cause:** The [refusal](bug-known-k19-create-version-is-empty.md) searches the log. The table's state does not say whether the creation had rows.
- **Fix:** None was built. A header field would change the stored format and be absent from existing tables. A log search would have to precede every handle's first snapshot, since the getter must not block.
- **Cost:** None.
- **Test:** `TableCreationTest.namesAReadableVersionAsTheOldest`, which is expected to fail.
