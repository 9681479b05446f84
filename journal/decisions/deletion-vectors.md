# Deletion vectors and row ids in the log

## Problem

Changing 1% of a file's rows rewrote all of it, and a compaction made every concurrent row change on its inputs fail, because nothing identified a row across files.
[file-identity.md](file-identity.md) had reserved the encoding. This entry covers what it left open.

## Programs that read files themselves

A program written for the first release scans, opens `getPath()`, and would return deleted rows. Its own compaction or merge would bring them back.

| Option | Outcome |
|---|---|
| Say so in the manual | The result is still silently wrong. |
| Scans throw unless the handle opted in | Also breaks programs that only count or remove files, such as the manual's own overwrite. Every connector must pass the option along. |
| `getPath()` throws for a file with a vector | Chosen. Nothing can open the file without its path, and the other programs keep working. |

The same check made each of Tablelog's own readers fail until it handled vectors, with no code in any of them. Its cost is that a path used only as a key or in a message throws too.
One such use survived the first commit, in the error for a repeated path.

## Equality

The lineage is part of a file's identity, and I first meant `equals` to follow it. But then a scan never returns a file equal to the one that was appended, which programs rely on.
So `equals` ignores the lineage, while the index uses `compareTo`. That was not enough: four client tests removed a file by the description that they had appended, and got "not live".
The client now looks such files up before it commits.

Leaving the lineage out of the identity fails in the index. An entry that numbers a file would remove and add the same identity, and a partial merge would cancel the two.

## Assigning ids

The plan was that every reader applies an entry's assignment. Many classes read file sets, and one that forgot would be silently wrong. Instead the committer rewrites inline lists,
which are small, and a staged part's reference carries an edit that the one function for loading parts applies. Skipped indexes went into the same edit, so an inline file
supersedes a staged one with no change to cleanup, the change feed, conflict checks or the export.

## Files of format version 1

| Option | Outcome |
|---|---|
| Derive the first id from a hash of the path | 5 million ranges of 3 million rows overlap about 8 times in 63 bits. |
| Number a file when it is first changed | A compaction needs its inputs' ids before it writes. |
| `upgrade` removes and adds each file, a page at a time | Chosen. It needs no new record, and a rerun resumes it. |

A restore across the upgrade would then have replaced all 5 million files with their unnumbered forms, which exceeds the size of a record. The header therefore also sums the
lineage's share of the digest, and a restore is compared without it.

## Cleaning up shared Puffin objects

A removal does not show whether another file still uses the object.

| Option | Outcome |
|---|---|
| One object for each vector | 50,000 PUTs for one merge. |
| Reference counts in the table state | Another structure in every checkpoint and digest. |
| Only the weekly full sweep | No new code, but `cleanup --retention 0s` leaves garbage in plain sight. |
| Scan the oldest retained version | Exact, but on 5 million files every pass would load a week-old checkpoint. |

The last two are combined: a pass scans a version of up to 200,000 files, and leaves a larger table's vectors to the full sweep. That limit is a judgment, not a measurement.
A vector holds positions and no values, so the delay does not postpone erasure.

## Checks

The simulation and the Spin model found no fault in this design. The history check had one of its own: it took a shared object for garbage after one removal, and reported four leaks
as soon as real jobs shared objects.
