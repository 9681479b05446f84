# The version of a catch-up's alteration misread the files that it removed

- **Found by** a model-made test of [the feed's fix](fix9-feed-fails-at-alteration-of-retyped-column.md).
- **Symptom.** One catch-up gave a stored name to another column, and removed the files that had it. A read of the version before its last showed values that the source never had in that column, or failed if the type differed.
- **Cause.** A step is an alteration and a change of files, with a version each. The first has the old files under the new name mapping. Both share a log object, so it is never the head, and no timestamp selects it.
- **Fix.** `AlterationCheck` refuses to list the files of such a version for Tablelog's own readers, and names its two neighbours. Its definition stays readable, because the feed and streams need it.
- **Cost.** A listing at any alteration of a followed table also loads the previous version. The check reads no footer, so it also refuses if the removed files without field ids lack that name. It refuses too if the step replaces the description of a file, whose statistics do not fit the new mapping.
- **Still open.** The Iceberg catalog still serves such a version, and so does every reader if it is the oldest retained one. Both are [`fix17-iceberg-catalog-serves-refused-alteration-version`](../0.3.0/fix17-iceberg-catalog-serves-refused-alteration-version.md).
- **Test.** `CatchUpFeedTest.hasNoVersionWithTheRemovedFilesUnderTheNewMapping`, and the two `readsTheVersionOfAnAlteration` tests for its valid neighbours.
