# `verify` missed a replaced Delta fence after an adoption by 0.2.0

- **Found by** a model-made review of the fence's check.
- **Symptom.** If the source's first commit had expired, `verify` passed although a Delta writer had overwritten the fence.
- **Cause.** Release 0.2.0 recorded no ETag of the adopted commit, so only the first commit distinguished the source from a later table at its root.
- **Fix.** Without a first commit, the log is the source's if the adopted commit is not newer than the owner marker, by the store's clock.
- **Cost.** One HEAD request in that case. The check still needs one of those two commits, whichever release adopted the table.
- **Tests.** `SourceFenceTest.reportsAReplacedFenceInAnIncompleteLog`, and its neighbour `ignoresALaterTableWhoseCommitsFollowTheMarkerOfAnEarlierRelease`
