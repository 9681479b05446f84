# The leads on maintenance, erasure and backup that needed no new fix

These come from model-made tests and reviews of 0b923a3e. Each result is from reading the current code, unless it names a test.

| Lead | Result |
|---|---|
| The soak's heap and disk | Not reproduced: the lead's own run found no leak. The log grows by design. |
| `compact --continuous --sort-by` against a worker | Already fixed: `refusesToCompactContinuouslyAgainstTheWorkersOrder` |
| Two dropped tables of one name | Already fixed: `purgeCoversADroppedTableOfTheSameName` |
| A short retention after `undrop` | Already fixed: `purgesAnUndroppedTableUnderItsCurrentRetention` |
| `maintain --once` beside a replica | Already fixed: `maintainsAWarehouseWithAReplica` |
| `maintain T` while another table gets the name | Already fixed: `namedWorkerErasesEachTableThatHasHadItsName` |
| The hour's timeout of marker transactions and of a sequencer's pins | Already fixed: both have one minute. |
| An upload with an invalid key | Already fixed: `cleansBesideAStagedUploadWhoseKeyCannotBeDeleted` |
| A failed sort that withholds intact files | Already fixed: `sortsTheIntactFilesBesideAnUnreadableOne` |
| A slow writer's or fast worker's clock removes markers | Already fixed: `DeleteMarkerTest` |
| A failed merge of markers is logged at debug level | Already fixed: damage is a warning. |
| A permanent writer id for each group | Intended, and not measured: every lease that commits without a batch id has one. |
| A replacement that sets a long `retention` beside a deadline | Intended: it defines a new table, whose properties decide its markers' life. |
| `erasesNow` closes the lease of Iceberg readers | Intended. The option's row now says so. |
| A purge's advice on adopted and followed files | Already fixed in the message, which can still name an adopted file that is gone. |
| A standalone export after a missed rename | Already fixed: it authorizes at the head. |
| A promoted dropped table blocks its successor | Already fixed with `backup-swapped-tables-cannot-be-promoted`. |
| Lease records in a source that lost its newest objects | Already fixed with `backup-restart-creates-log-in-lost-source`. |
| A stale log cache after `promote --force` | Already fixed with `backup-standby-server-keeps-overwritten-log`. |
| SIGTERM leaves a backup's pin | Already fixed, and now by the hook of all commands. |
| A rename between the first copy and the fence | Already fixed with `backup-import-before-fence-blocks-promotion`. |
| The former name after a killed pass | Already fixed with `backup-killed-after-rename-promotes-former-name`. |
| A single backup fails after 5 s of an outage | Already fixed: it retries for the request timeout. |
| A replica without the head's checkpoint | Intended: a reader uses the baseline and the log, and the next pass copies the successor. |
| A raised retention without its barrier | Intended: it was never confirmed, and is copied with the barrier that the next pass commits. |
| `tables` lists unpromoted replicas | Intended: a listing opens no table, and a replica holds its directory's name. |
| `promote` fences directly without listed servers | Intended: as for any direct commit, the storage role decides. |
| The fence outlives a drop | Intended: a former writer must not create the table again. |
| A full disk ends `backup --continuous` | Intended: the failure is permanent, and the guide asks for a supervisor. |
| A new directory's number equals a promoted one's | Not reproduced: the one provoked case ended correctly, and a kill at that point is still untested. |
