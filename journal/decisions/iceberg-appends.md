# Appends from Iceberg clients

An Iceberg client chooses its own file names under one location, may repeat some files of a commit, and may delete its files after a refusal or a lost response.
The log accepts a file only from an upload that no commit has consumed.

## Where the files lie

| Option | Result |
|---|---|
| Commit the client's files in place | Not built. It needs a new log rule and format feature, and a client that deletes a committed file damages the table. |
| Upload outside any lease, commit a copy, and delete by age | Built and rejected. Manifests with column bounds outlasted `purge`, cleanup deleted files without a decision in the log, and a repeated request whose manifests were gone got status 400 after it had landed. |
| Upload under a lease of the principal, commit a copy, and give each object a batch id | Chosen |

The copy costs a GET and a PUT through the server. In return it is an ordinary leased file, so compaction, restores and backups need no new rule, and the server computes partitions and statistics instead of trusting manifests.
The uploads lie under `data/<lease>/`, which the existing sweeps list and the existing storage roles cover.

## One decision for each object

The batch map already decides a key once and forever, so an object's outcome is the source id of its batch. That one mechanism skips a repeated file, lets cleanup expire a file before it deletes it, and makes a refusal final
while a copy of the request is paused on another server. It costs three batch records for a typical append, besides the client's own, and an empty version for each refusal and repeated batch.

- A snapshot id cannot identify a request: it has 63 random bits, and 30 commits a second would give a collision, and so a lost append, with a probability of about 5% in a year.
- Manifests are members too, because Iceberg's Java client repeats a commit with a new manifest list and the same manifests, which cleanup may have deleted.
- A commit finds its table by the location of its manifest list. By name, a repeated request got status 410 after a rename.
- An empty list of partition summaries in the view's manifest list made filtered scans fail with `ArrayIndexOutOfBoundsException`. The field is null, so that they fail on the manifest, whose name explains the error.

Iceberg's Flink sink is refused, because it restores from ancestor snapshots that the write-only view lacks.

## Load

`testing/interop/AppendLoad.java` runs Iceberg 1.12's Java client, whose writers each append 1,000 rows every 10 s. It times `commit()`, which includes the client's loads and manifest uploads.
The store was the simulator with the profile `s3-standard`. The store, servers, maintenance and clients shared three cores of a machine with a load average of 40 to 130, so the times are upper bounds. Each line is one run.

| Writers | Servers | JIT | Committed | p50 / p99 |
|---|---|---|---|---|
| 300 | 1 | default | 3,599 of 3,600; one got status 500 for overload | 8.5 / 10.5 s |
| 300 | 1 | default, with a profiler | 3,600 of 3,600 | 11.2 / 13.4 s |
| 300 | 1 | C1 only | 3,000 of 3,000 | 10.3 / 12.7 s |
| 60 | 2 | C1 only | 600 of 600 | 0.71 / 0.93 s |

Every run ended with exactly the acknowledged rows. With 300 writers the three cores were saturated: in the third run the clients used 1.3 cores, the server 0.7, the store 0.3 and maintenance 0.2.
So a p99 of 1 s for 300 writers has not been shown. Of the server's samples, 37% were in the S3 client, 9% built the view, and 9% checked the files.
