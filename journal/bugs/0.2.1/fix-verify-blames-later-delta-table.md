# `verify` took a later Delta table's commits for lost ones

Model-made tests of 91314f81 found it.

**Symptom.** A new Delta table reused an adopted root whose `_tablelog_owner` remained. `verify` called the adopted table damaged, and advised deleting the new table's commit files.

**Cause.** The marker alone identified the log, but it outlives a deleted `_delta_log`.

**Fix.** Without the fence, a commit is reported only if the adopted commit is unchanged or emptied by a purge, or the first commit has the source's id. That costs up to two GET requests if the fence is gone.
A replaced fence now goes unreported if 0.2.0 adopted the table, its first commit has expired, and no purge has emptied the log. A rerun of `adopt` still warns of it.

**Test.** `SourceFenceTest.ignoresALaterTableBesideTheOwnerMarker` and `reportsAReplacedFenceInAnIncompleteLog`.
