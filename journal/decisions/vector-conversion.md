# Converting deletion vectors for Iceberg readers

## The problem

Iceberg format 2 needs a position-delete file for each vector. A server converted each with a HEAD, a ranged GET and a conditional PUT, and loads waited for all of them.
After a commit with 5,000 vectors that took 3 to 8 s. Beside 30 upsert batches a second, one benchmark run sent 809 HEADs and 500 conditional PUTs a second.
One prefix allows 3,500 PUTs a second, so 50,000 vectors need at least 14 s after the commit, however fast the server is.

## The changes

| Change | Its own gain | Its cost |
|---|---|---|
| One listing for each Puffin object replaces a HEAD for each vector, and close vectors share a read. | A commit of 50 vectors takes one listing and one GET instead of 50 HEADs and 50 GETs. `SharedExportTest` counts them. | The PUTs remain. |
| A round of a statement on 256 or more files writes the delete files before the commit, if the table has an export. | The server sends no read or write for those vectors. | The statement sends them, 16 at once in each task. A vector that a later round replaces is converted in vain. |
| Manifests and plans omit marker files. | A reader opens no marker file, and no server converts its vector. | None known. |

`experiments/vector-conversion/measure` timed the first two together, with 5,000 files on the `s3-standard` profile. Each build ran once, with three deletes, on a host whose load fell from 90 to 53 meanwhile, which favours the new build.

| Build | Delete, s | The next load, s |
|---|---|---|
| bb195c95 | 17.8, 13.5, 10.5 | 8.0, 3.1, 2.9 |
| d5a3e6d9 | 10.9, 9.9, 9.9 | 1.4, 1.0, 0.15 |

50,000 files were not measured. Format 3 still converts after the commit.

## What lost

- **Writing without looking first.** It needs no listing, but every server with loads then repeats every PUT. `anotherServerWritesNoManifestAndConvertsNoVectorAgain` failed with 100 of them.
- **One delete file for each partition** was not built. It would cut the PUTs beside upserts to one for each changed partition, but Polars 1.44 fails on such a file.
- **One delete file for each part of a vector** was not built. It would bound the encoded positions, but add up to three GETs for each file to every query, and queries outnumber exports by about 50 to 1.

A server still encodes a file's whole vector for each exported version. Beside 100,000 changes a second, that is the likely next limit.
