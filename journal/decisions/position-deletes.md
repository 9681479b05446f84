# Deletion vectors for Iceberg readers

**Problem.** Row changes now write Puffin deletion vectors, which belong to Iceberg format 3. Several readers in use fail, hang or count
no rows on format 3, and all of them but one apply the position-delete files of format 2.

| Option | Verdict |
|---|---|
| Export format 3 | Rejected as the default, for those readers. |
| The job writes a position-delete file beside each vector | Not built. One statement stores all vectors of a task in one object, but would need one more PUT for each changed file, also inside a hold, and also for tables that no Iceberg client reads. |
| One delete file for a whole partition | Not built. Each replaced vector would rewrite it, and each reader task would read all of it. |
| The export converts each vector to one delete file | Chosen. |

The delete files lie under the export's lease, so cleanup needs no new rule. Manifests and server plans share one cache of conversions. An entry
that only replaces a vector leaves the data manifests alone, because delete files have their own.

Each delete file has `referenced_data_file` and exact bounds on `file_path`. Without either, a reader matches it to every file of its partition.

**What this leaves open.** A load waits for the conversion of the vectors that are new to it, and each server and each hourly lease converts
them again. Both need an export that is durable and shared. There is no format 3 catalog yet. [The shared export](shared-export.md#deletion-vectors) later added all three.
