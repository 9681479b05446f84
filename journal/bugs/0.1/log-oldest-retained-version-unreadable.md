# log-oldest-retained-version-unreadable

- **Found by:** A model tester.
- **Symptom:** For a table that was created with its rows, `getOldestRetainedVersion()` and `describe` named the version of the `create` entry, which reads refuse.
- **Cause:** The [refusal](known-k19-create-version-is-empty.md) searches the log. The table's state does not say whether the creation had rows.
- **Fix:** While the creation is retained, an engine makes the same search once, and reports the next version. A lost or damaged log object makes it report the version of the creation. The status page still shows the retention boundary.
- **Cost:** One more GET to open a table. If the `create` entry is not in the first log object, the first read also waits for a search, of about one round trip for each factor of 16 in the log's length.
- **Test:** `TableCreationTest.namesAReadableVersionAsTheOldest`.
