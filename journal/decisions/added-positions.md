# Positions are added without describing the file again

## The problem

An entry changed a file's deleted rows by removing its description and adding it again, with all statistics. The writer first had to fetch those from a server, and two lists of over 128 KiB were staged.
A group of upserts over 1,000 partitions changes about 1,700 files, which raised its commit from 0.09 to 0.33 s. A refused attempt of a merge of 50,000 files took 0.8 to 2.9 s.
After each conflict a statement read both vectors of every changed file and uploaded all its positions again, and it copied any file that had lost half of its rows, which the next conflict threw away.

## The record

| Option | Bytes for each file | Verdict |
|---|---|---|
| Compress the log object | not built; estimated at 95, and 400 with 30 columns | Still needs the statistics from a server. |
| The path, the part, and the last version that changed the file's deleted rows | not built; estimated at 22 | Rejected, see below. |
| Both identities without statistics, stored once in columns | 47, for any number of columns | Chosen. |

The shortest form cannot be read without the state before it. Cleanup, redaction, backup, `repair` and the history read entries whose versions have expired, and about 40 classes read entries.
The index is a sum of additions and removals in any order, which a patch by path would end. A version in the file's identity also makes a sequencer wait for its previous group's commit before it can name a file.

So the request names the vector that it extends, which is stricter than naming the version: another writer's merge of parts without new positions would refuse it too. No writer does that, and the refusal would cost a round that opens no file.
`LogFile` packs and unpacks the columns without any state, so every consumer still sees a removal and an addition. Only the statistics are inherited.

We considered completing the statistics when a follower applies the entry. A delete that touches every part of the index would then make each reader load all columns of all parts. A scan completes only what it selects, and the checkpoint does the rest in the background.

## The statement

- The driver reads the parts that a changed vector has gained, and intersects them with the rows that have an action. That gives the exact weight of the round, and a file without a lost row is not opened.
- The first round merges small parts, so that an uncontended statement leaves vectors of one part, which readers fetch with one request and Iceberg format 3 needs not convert. After a conflict, the statement writes a part with only its own positions, and later rounds keep it.
- A delete file's key follows from its vector's newest part. Statements used to write delete files before their commits, and keeping such a part would have revived the other commit's rows for Iceberg readers. Only servers write them now, for committed vectors.
- The staged list may have several sorted runs, so a later attempt stages only its changes, and the committer verifies only those.

## Other features

| Feature | Answer | Test |
|---|---|---|
| Checkpoints, baselines | Hold complete descriptions, so their format is unchanged. | `AddedPositionsTest` in `core`; seeded bug `positions-checkpoint-loses-statistics` |
| Plans and their deltas | Complete the selected files, and evaluate the predicate again. | the same; `positions-scan-ignores-inheritance` |
| Conflicts | The removed description stands for both. A stale vector is not live. | `AddedPositionsTest` in `client` |
| Restore, undrop | Add complete descriptions, from the restored version's index. | the same; the simulation |
| The feed, revert, catch-up | A filter selects both descriptions or neither. | the same; `positions-change-keeps-unpaired-file` |
| The Iceberg export | Completes the files that it takes from entries. | the export's tests, whose tables have the feature |
| Cleanup, `verify`, backup and promotion | See the same identities as before. A backup copies the stored bytes. | the simulation; `BackupModelTest`, `BackupUpsertTest`; the promise check, which now knows earlier parts |
| Erasure | Redacts the unpacked entry, and packs it again. | the simulation's `ErasureModel` |
| `repair` | A replay takes the description from the file's earlier entry, or else from the file. | `TableRepairTest` |
| Drop, rename, schema and partition changes | Unaffected: a file keeps its partition and content hash. | the simulation |
| Direct mode | The same code. An inbox slot has the unpacked request. | the simulation |
| Earlier releases | Stop at the reader feature. A table gets it only when it is created or upgraded. | `DefaultFeaturesTest`, `DefaultFeaturesIT` |

## Measurements

`experiments/added-positions/run RELEASE EntryCosts` uses descriptions without objects, one server and one store with S3's latencies, all on four cores. The host was busy, with a load average of 58 to 173 on 32 cores, so the bytes are exact and the times are rough.
Old and new ran alternately. The entries ran three times with 5 columns and once with 30, and the attempts twice with each width.

| An entry that changes 1,700 files in 1,000 partitions | 0.2.1 | Now |
|---|---|---|
| Bytes for each file in the log, staged lists and checkpoints, with 5 columns | 159 | 53, of which 47 in the log |
| The same with 30 columns | 604 | 74, of which 47 in the log |
| Median commit, ms | 303 to 343 | 128 to 163 |
| Median scan of all 2,000 files with all statistics, ms | 55 to 62 | 37 to 48 |

| A transaction that changes 50,000 files, s | 0.2.1 | Only the short form | Also runs, and checks of the difference |
|---|---|---|---|
| First attempt | 0.92 to 1.30 | 1.03 to 1.40 | 0.64 to 0.71 |
| Refused after it redid 100 files | 0.47 to 0.61 | 0.42 to 0.45 | 0.11 to 0.16 |
| Refused after it redid 8,000 | 0.76 to 1.58 | 0.88 to 1.54 | 0.41 to 0.85, once 1.25 |
| Refused after it redid all | 0.76 to 1.14 | 1.42 to 1.56 | 0.75 to 1.02 |
| The commit, after it redid 100 | 0.55 to 0.62 | 0.79 to 0.92 | 0.11 to 0.24 |

We had guessed that the statistics made attempts slow, but the short form alone gained nothing there: the time went to hashing, verifying and looking up 100,000 descriptions. The middle column is one run of each width. The last one also has cheaper hashes and comparisons of descriptions.
The transaction asked for no hold. With one, 0.2.1 verifies only the difference while its staged parts stay the same, so its second and last rows overstate what a statement paid.

In the whole job, a merge's round after another merge of the same keys read the key columns of all 100 loaded files again, only to find the source rows that had lost a match, and took 7 to 8 s instead of 3. The driver now remembers up to 8 million such source rows for each round.
That gain and the gain of kept parts are tested by the requests that they avoid, and have not been timed by themselves. `MergeCosts` ran once, without a comparison: four merges of the same 10,000 files committed 10.5 s after their first rounds, with the right rows.

## What stands in the way

- At 5,000 changed files a second, the log takes 235 KB/s. That is under a twentieth of 100,000 rows a second only if a row has at least 47 bytes. A path alone has over 11 bytes, so no encoding reaches it for rows of 8 bytes; fewer changed files would.
- A round that changes all of 50,000 files still takes about 1.7 s to advance, edit and attempt, mostly on one thread of the client, which handles each file by itself.
- A vector has at most four parts, so every fourth of several merges on one file writes its positions again.
