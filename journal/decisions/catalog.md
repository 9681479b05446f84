# The catalog of names

## Problem

A table's name was its directory, so there was no rename and no namespace, and listing 10,000 tables opened each and took 150 s.
A rename changes two logs, the catalog's and the table's, and a process can die or pause between them. Earlier releases, and storage roles for one table, never see the catalog.

## Which log decides

| Option | Result |
|---|---|
| The catalog decides, and the table's log follows | Not built. Every load and every check of rights would read the catalog, and an earlier release could commit under the old name between the two writes. |
| Others finish an interrupted request | Not built. A reader would need the right to write, and a drop could land long after its process died. |
| The table's log decides, and the catalog records a claim first | Chosen. Loading an unrenamed table of `default` reads no catalog object. A request is conditional on the table's epoch, so a claim can be removed without a timeout. |

The cost is two catalog writes for each create, drop or rename, and a log of one object in the directory `b` when a rename first takes the name `b`. That log keeps an earlier release from creating a second `b`.
Two renames cannot be atomic together.

The protocol runs beside the commit loop and not in the client, so a role that cannot write logs still creates tables through a server, and a server records the creations of old clients.

## Listing

10,000 tables, a new `Catalog` for each run in one JVM, the simulator's `s3-standard` profile, and a busy host. The catalog was real, and each table directory held one empty object. The checkpoint has 217 KB.

| Change | Five runs, in seconds |
|---|---|
| The root's 11 pages in sequence, which is the lower bound of the first version | 4.5, 3.1, 3.8, 3.8, 3.3 |
| `listTables`, with the pages split at the catalog's entries and requested together | 1.8, 0.60, 0.81, 0.65, 1.07 |

Reading only the catalog would be faster, but would omit a table that an earlier release created or that was copied in, and would list one whose directory was deleted.

## What failed

- Seed 27 of the simulation showed that a warehouse got no catalog if its first table was created with rows: the creation's lease began the table's log, so the warehouse looked old. Opening that lease now creates the catalog.
- With uniformly drawn names, the simulation committed only about one rename for each seed. It now prefers a used source and a free target.

## Faults that a model tester found

| Fault | Fix | Test |
|---|---|---|
| Spark stored a replay's read versions and committed writes by name. After a rename between two attempts, rows reached neither target. | Writes are stored by directory. Reads keep the name as their key, which released checkpoints have, and add the directory; a mismatch refuses the remaining writes. | `DimensionReplayTest`, `FunctionReplayTest` |
| A server that had missed a rename applied the former name's rights. | The commit loop checks `authorized_name`. Reading the head for each commit would cost a request, and leave a race. | `SequencingTest`, `WarehouseCatalogTest` |
| A delayed copy of a refused rename landed once the name was free, and a copy of a creation brought back a dropped view or namespace. | Receipts in the catalog, at one write for each refusal. A fence in the table's log was rejected, because a refused rename would then lock earlier releases out. | `DelayedCatalogRequestTest`, the simulation |
| A table that was created again without the catalog was not listed. | Listings open such directories, so their cost grows with the number of dropped names. | `WarehouseCatalogTest` |
| A server's cleanup bypassed the catalog, and left expired entries. | It commits through `CatalogService`. | the same |
| A column that a view's table had lost bound to a table of the outer query. Equal names in WITH clauses were refused. | Each view is also bound alone, and names follow their scope. | `ViewQueryTest` |
| A rerun of `adopt` failed after an undrop. | The source also matches the original incarnation. | `AdoptionTest` |

## Open

A table that is dropped without the catalog stays listed until its entry is refreshed. Only opening every table, or a feature that locks earlier releases out of every table, would prevent that.
`WarehouseCatalogTest.omitsATableThatWasDroppedWithoutTheCatalog` shows it.
