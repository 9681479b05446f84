# A killed pass left a data file in the staging directory

Found by model-made directed tests of 9b1592aa.

- **Symptom.** The next `purge` reported `complete`.
- **Cause.** A deletion first moves the file there, and only a process's first write swept files older than a day.
- **Fix.** Writes and deletions sweep at most once a second. They delete at once what a finished deletion or create has left. An unfinished upload cannot be told from a paused one, and still stays for a day.
- **Test.** `InterruptedWritesTest.deletesTheCopiesOfFinishedChangesButNoPendingFile`
