# Format version 2

## Problem

Version 1 could not grow. Its digest hashes the whole header and every lease, so any new field made older readers report a corrupt log. That had pushed a lease's
kind and principal into its owner text, where a client named `checkpoint` turned checkpoints off. A model-made review of the released code also found that it logs
unknown fields of a record without applying them, and that it checks the format version only of the objects that it happens to read.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which objects carry version 2? | Only the upgrade's; all later ones | All. An old cleaner that starts from a later checkpoint would never see the upgrade's object. |
| Does the upgrade take a table version? | An entry; a control record | A control record. Streams and old clients then meet no new kind of entry. |
| How does the digest tolerate fields? | Hash a fixed list of fields; one digest for each feature; ranges of field numbers | Ranges. A fixed list leaves all later state unchecked, and a digest for each feature needs a registry. Version 1 has only low field numbers, so one function serves both versions. |
| Where are capabilities declared? | By each caller; by the transport | The gRPC client adds them, and the server's listener gives empty ones to a request without any. More than ten classes build requests, and one that forgot would be taken for an old client. |
| How does a client open a typed lease? | It picks the record by the table's version; the committer does | The committer. The holder travels beside the record, where an old server ignores it, and the client need not know whether an upgrade has just landed. |
| Who gives a new table version 2? | The client; the committer | The committer, from the client's capabilities, so an old client can still read what it created. |

## A lease whose token was rotated away

A lease that is opened without a server knows only its token's fingerprint. After a rotation no server can map that to a principal, and a Flink job lost the right to commit its own files.
A client in fallback now records the principal that a server last told it. That helps neither leases that already exist nor clients with no servers. Keeping retired fingerprints in the token file would
make the right behaviour an option. So a durable lease with an unknown fingerprint was open to the table's writers, until servers [stored the principals](../bugs/0.2.1/security-unattributed-commits.md).

## What went wrong

- The simulation's first check of old clients reported a commit after the upgrade on 1 seed of 600. The trace showed an upgrade and an append in one log object: a control record's
  answer carries the version after its object, and the check had taken that for an entry's. The check now looks only at entries.
- Measuring a request's size touched the default instance of a message with a map, which loads Protobuf's descriptors. The test of direct mode's start caught it.
