# False sentences and contradictions in the manual of 0.2.0

A model-made review ran the manual's procedures, and compared its pages. Where the product was wrong, a `bug-manual-*` or `bug-lead-*` file has the fix.
In these cases the behaviour is intended, so the text changed:

| Subject | What the manual now says |
|---|---|
| Rights | A worker needs `write` on `*` or a table's name. `purge` and `repair` need `admin`. No token governs `servers --remove`, because it must work while all servers are down. |
| Erasure | A deadline that is not above the retention is accepted, and cannot be met. The fast procedure restores the former retention. Views and abandoned replicas are not erased. |
| Batch ids | Source ids are compared only if both runs have one. An adopted stream's numbers are duplicates whatever their operation. A drop forgets batch ids, and a revert has its own. |
| Outages | Only a client without a token, or with direct fallback, uses storage directly. Upserts wait. |
| Waiting | A combined append waits while its sequencer is held. |
| Cleanup | It deletes expired Iceberg uploads and adopted files. A full sweep is daily on a table with a baseline. Iceberg leases last 70 minutes. |
| Promotion | `--force` gives up commits, streams may need a rewind, and a new backup needs a third location. |
| Upgrades | `upgrade` asks the servers that the client uses. Servers of format version 1 never register, so a listed server that is down cannot be one. An old appending job stops at a rename or a new partitioning. |
| Java | The default servers are the listed ones. A single jar must merge service files. |
