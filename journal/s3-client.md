# The S3 client

## Problem

A new process must open a table and plan within 0.9 s, and about five storage round trips take a
third of that. The AWS SDK's generated `S3Client` needed 0.7 to 0.8 s for its first PUT and GET on
loopback, which alone uses the budget. Its default retries also turn a lost response into a 412
against the caller's own write.

## Options

`experiments/s3-client/run` starts a new JVM for each run, alternates the clients, and checks every
byte read. The service was MinIO 2025.01.20 on loopback, objects were 1 KiB, and the JVM had 4
processors and no class data archive. The host was shared and noisy. CPU is process time per
request, JIT compilation included.

| Client | First PUT and GET (ms) | CPU, first 30,000 requests (µs) | CPU, next 30,000 (µs) |
|---|---|---|---|
| `S3Client` on the Apache client, optional checksums off | 694, 816, 820 | 1067, 1320, 1458 | 332, 359, 457 |
| SDK signer, credential providers and Apache client, without `S3Client` | 273, 334, 368 | 826, 806, 776 | 343, 324, 313 |

Not built: a hybrid with `S3Client` for listings, deletes and multipart uploads. It has two paths
for failover and error classification, and the command line pays its initialization anyway.

## Decision

The second row. The price is that `storage-s3` builds nine kinds of request itself, and that S3
Express directory buckets and access points do not work. `ExternalS3ObjectStoreTest` runs the
contract against a service that verifies signatures; it passes on MinIO. It has not been run against
Amazon S3.

## Wrong guesses and failures

- I expected the SDK's request pipeline to dominate steady-state CPU. It does not: once compiled, the
  two clients are within noise of each other. The gain is in cold start and warm-up.
- The first contract run on MinIO failed. MinIO closes a connection after a 412 without sending
  `Connection: close`, and the next GET took that connection from the pool. The client now discards
  the connection after a 412, and resends a read whose connection was closed. Writes are never resent.
