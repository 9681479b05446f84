# `adopt` ignored a dropped table that an undrop would bring back

- **Found by** a model's reading of [an earlier fix](fix6-adopt-ignores-retained-versions-of-clone.md).
- **Symptom.** `adopt` passed while a dropped table listed the source's files. Cleanup could then delete them, although that table could still be undropped.
- **Cause.** The check read only existing tables.
- **Fix.** It also reads the last version of each dropped table, which is all that an undrop brings back. It skips a table that cannot be undropped: one that has expired, was never adopted, or whose directory is in use again.
  Refusing the undrop instead was rejected, because that loses the table's other rows.
- **Cost.** One read of each dropped table, and the file list of those with an overlapping import or another source. A drop alone no longer lets `adopt` pass; the error names the purge that does.
- **Tests.** `SourceFenceTest.refusesToOwnFilesThatAnUndropWouldList`, and its neighbour `adoptsBesideADroppedTableWhoseUndropListsNoFileOfTheSource`.
