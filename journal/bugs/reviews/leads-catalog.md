# Leads on the catalog, upserts and the command line that got no new fix

These come from model-made tests and reviews of 0b923a3e. Each result is from reading the current code or its journal, unless it says that something was run.

| Lead | Result |
|---|---|
| A damaged object of `catalog.log/` stops cleanup | Intended: without the list of servers, their longest retention is unknown. The manual names the remedy. |
| `upgrade-warehouse` forks a catalog without its first objects | Already fixed: every write first lists the later objects. |
| A client of a copied bucket | Already fixed with `catalog-copied-warehouse-changes-original`. |
| `repair` checks no right | Already fixed: it needs `admin`. |
| A writer's role without `s3:ListBucket` | Already fixed with `catalog-writer-role-cannot-find-servers`. |
| `servers --remove` checks no right | Intended: it must work while all servers are down, so the storage role decides. |
| Concurrent drops of a table or view; `CASCADE`; `sales.orders.id` | Already fixed; each has a journal file. |
| A denied write of a rename to the table's own log has an unknown outcome | Intended, as for any commit: an earlier attempt of that write may have landed. |
| A refused rerun commits later; the first server overtakes the own sequencer | Already fixed in `ChangeBatchCall`. |
| A sequencer's local failure, or a denial, causes no failover | Already fixed: the first is undecided, and the second starts a discovery. |
| Another handle misses a commit of the shared sequencer | Already fixed: each call records its version. |
| A refusal under an unconfirmed definition; three attempts for ten closed leases | Already fixed in `Sequencer`. |
| Equal binary map keys; quoted names in `--primary-key` | Already fixed. |
| Batches that exhaust a sequencer's heap | Already fixed by `WorkingMemory`. The lead's sizes were not run again. |
| `commitBatchAsync` has no backpressure | Intended: the call must not block, and the caller bounds its unfinished futures, with servers too. |
| A revert commits beside a restore | Already fixed: each round checks the history, and reads what a restore would change. |
| A revert without the key keeps markers | Already fixed with `core-revert-without-key-keeps-delete-marker`. |
| One later delete blocks a revert, whose error does not name that commit | Intended refusal. The message is unchanged. |
| A thread for each table's sequencer | Still so, and not measured again. It gives no wrong result. |
| `trim`, `+0.1`, `to_timestamp`, `exp`, nulls in lists, misspelled properties, SIGTERM | Already fixed or documented. |
| `maintain` with `write` on one table fails on the others | Intended: such a worker must be given the table's name. |
| A jar without merged service files | The manual requires the merge. Not run. |
| A subquery's file with commas in a header name | [Fixed later](../0.2.1/lead-subquery-file-takes-wrong-delimiter.md). |
| Struct members that only a delete omits | Intended: the guide says that a struct needs all members even in a delete, and the error names the member. |
| `query` of `TIME '24:00:00'` | [Fixed later](../0.2.1/lead-query-fails-on-end-of-day.md). |
| A worker compares a reservation's end with its own clock; the pins of a killed sequencer | Already examined with the leads on [statements](leads-statements-beside-streams.md) and on [maintenance](leads-maintenance.md). |
