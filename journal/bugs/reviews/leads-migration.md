# Leads on migration and the Iceberg catalog

These model-made leads of 0b923a3e needed no new fix. "By reading" means that nothing was run for the lead.

| Lead | Result |
|---|---|
| A table that takes the freed Iceberg name shares the adopted root | Already fixed: a fence table takes the name. |
| The fence's hard link fails on another mount | Already fixed: writes are staged under the source's root. |
| `adopt` conflicts with a scheduled `migrate`, or never ends beside a busy writer | Already fixed: conflicts are retried, and the fence follows racing commits. |
| A Delta commit file is read whole | Partly fixed: the fence's check reads a prefix. A catch-up's memory grows with its change, as documented. |
| An overlong `txnAppId`; the advice for removing a fence; an underflowed `truncate` partition | Already fixed, by reading: the messages name the id, the marker and the file. |
| Column mapping enabled on a table with a list, or removed; `void`; a checkpoint without its commit file | Intended refusals, which the manual lists. |
| A purge advises deleting adopted or followed files | Already fixed, by reading: the message excepts both. |
| A second follower loses its files after the adoption | Intended. It is a copy of the source, and its next catch-up is refused. |
| Equality deletes on a nested field fail with a `ClassCastException` | [Fixed later](../0.2.1/lead-equality-ids-of-type-long.md). |
| pyiceberg appends a null map of structs as an empty one | Its writer's defect: pyiceberg 0.11.1 stores an empty map and list in its own table's file too. The manual lists it. |
| `lookup` cannot parse a year before 1 | [Fixed later](../0.2.1/lead-text-refuses-signed-year.md). |
| Spark's raw exceptions for an overflowing `truncate` or `hour` partition | Already fixed, by reading: `PartitioningTest.namesAPartitionValueThatIsOutOfRange` has both cases. |
| An upload differs from its manifest; a transaction's first manifest list; checksum files; an undone epoch; a switch of sinks; a promotion that outlives a drop | Already fixed; each has a journal file. |
| A plan without a snapshot after a rename; plan tasks across a swap | Already fixed. |
| An appended NaN makes a large table uninspected; two-level lists beyond the sample | Already fixed, by reading: appends rewrite such files, and every footer of a table with lists is read. |
| Downloads have no limit on bytes; a standalone export checks a former name | Already fixed, by reading. |
| The expiry of an upload adds `batch-groups`; a promoted table refuses a stream of another table | Intended, and documented. |
| A failed discard of a rerun's files is only logged | Intended: they expire like any upload, and `purge` reports them until then. |
| Each staged object keeps a writer id for ever | Intended, because a name commits once. The growth was not measured. |
