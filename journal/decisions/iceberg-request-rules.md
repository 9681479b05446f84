# What the Iceberg catalog refuses

## Plans without a snapshot id

pyiceberg loaded a table, the table was dropped and created with other columns, and a scan returned the new files under the old schema.
Its plan request names no snapshot. Neither does that of Iceberg's Java client without `useSnapshot`.

| Option | Judgement |
|---|---|
| Override pyiceberg's setting in `/v1/config` | Done, but it leaves the Java client. |
| Serve the head, except on a re-created table | A scan could still be newer than its load, with renamed columns. |
| Serve the head if no export lease pins an older version | It would work in a quiet test and fail under writes. |
| Refuse every plan without a snapshot id | Released first. It contradicts the REST specification, and fails every plain Java scan of a table for which the catalog selects server planning. |
| Serve the head, unless the table's name or a column's name has been reused | Chosen. Without such a reuse, a name in the request denotes the loaded field or none. |

## Incremental reads

Each export was a first append of all files, so an incremental reader took every row for new. It is now an overwrite whose parent is
missing, which Spark's streams and changelog reads refuse. A Java append scan without an exclusive start skips an overwrite, and is
empty. Honouring it needs a true snapshot for each commit, with its own manifest. That was not built.
These cheaper changes were judged by reading Iceberg 1.12, and rejected:

| Option | Judgement |
|---|---|
| Label a snapshot `append`, and mark the files of its own commit as added | A scan without a start would return only the last commit, and Spark's stream, which now fails, would do the same. |
| Omit the summary, so that the scan fails on a null operation | Format 2 requires the summary, and readers take their totals from it. A summary without an operation is read as an overwrite. |
| List an unreadable manifest | An ordinary scan opens every manifest that an append scan opens. |

## The list of endpoints

`/v1/config` lists the write endpoints, which answer 403. Without them the Java client fails before it asks, so `DROP TABLE IF EXISTS` and `CREATE NAMESPACE IF NOT EXISTS` would fail.
It omits metrics and the cancellation of plans, which do nothing and would add requests to every scan.

## pyiceberg 0.11 and a partition value of zero

It tests an imported partition value for truth, and falls back to the column's default. The standard `initial-default` belongs to
format 3. pyiceberg also accepts its Python spelling `initial_default`, which other readers ignore, so the load response sets that to zero.
This would turn an imported null partition into zero, so a column that has one gets no default. We read the fix in the source of
0.12.0, but could not install that version. The same source still drops the null mask of a list of structs.

## Leaving for plain Iceberg

The manual used to say never to run cleanup again, because the registered manifests belonged to a lease. A permanent lease is impossible,
since timeouts end at 90 days. A standalone export now lies outside `data/` and `metadata/`, and requires a retention that keeps its data files.
An ordinary export names an unwritable data location, which also stops a refused writer from leaving rows in the bucket.

## The lease

A load at minute 59 and one at minute 128 both renewed the same lease, which then lasted until minute 198. A lease that pins a superseded
version is no longer renewed after 70 minutes. Such a late load waits for a full export.

## The table's UUID

It derives from the table's location and incarnation, so it changes if the warehouse moves. A random UUID in the definition was rejected: an earlier release drops unknown fields when it alters a table,
which would change the UUID in place, unless every new table had a writer feature.
