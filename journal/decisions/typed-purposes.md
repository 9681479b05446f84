# Typed purposes of entries and leases

An entry's operation and a lease's owner are labels for people, but eight classes compared them. "Is an upsert" had four definitions, and a user's label could make a commit pass for an alteration or a short compaction.

| Option | Verdict |
|---|---|
| New values of `DataChange.Kind` and `LeaseHolder.Kind` | Rejected. An earlier release would take an unknown kind of compaction for a write, so each value would need a reader feature. |
| An annotation field that the writer declares | Chosen. It is in no digest, so earlier releases can use the table, and it costs 3 bytes in an entry. |

`Purposes` derives the purpose where the field is absent. A client declares `GENERAL` for every commit whose label a user can set, so nothing is derived from such text.
`LabelTest` fails on a comparison of a label in any other class. It exempts the owners that name a Flink job or the writers of change batches: those are identities that running jobs of earlier releases look for, not purposes.
