# The S3 client

The store uses the AWS SDK's `S3Client` on Apache HttpClient 4. That reverses [the first decision](#the-first-decision-a-handwritten-client).

## Problem

The handwritten client never ran against Amazon S3, and mocks that follow AWS's documentation found what it lacked. A policy that requires encryption headers denied
every write, one `RequestTimeTooSkewed` ended an append, and access points, checksums and SSO did not work. Each addition would have been more protocol code that
nobody could check against the real service. So we accept a slower client that is known to work, as long as a new process stays faster than Iceberg.

## The SDK's HTTP clients

`experiments/s3-client/run` creates and reads 1 KiB objects, 16 at a time, and checks each. The JVM had no class data archive, and shared three cores of a busy host with
one simulator node. CPU is process time per request, compilation included. The SDK rows have its default settings.

| Client | First PUT and GET (ms) | CPU, first 20,000 requests (µs) | CPU, third 20,000 (µs) |
|---|---|---|---|
| Handwritten, now in `experiments/s3-client/handwritten` | 468, 488, 520 | 811, 817, 837 | 194, 207, 238 |
| SDK, Apache 4 | 1194, 1226, 1239 | 1874, 1893, 2179 | 611, 647, 696 |
| SDK, Apache 5 | 1070, 1136, 1322 | 1953, 2075, 2378 | 440, 455, 720 |
| SDK, `HttpURLConnection` | 946, 1003 | 1904, 2200 | 611, 629 |
| SDK, CRT | 1107, 1166 | 1748, 2055 | 540, 1064 |
| SDK, asynchronous Netty | 1103, 1314 | 1999, 2486 | 610, 626 |
| SDK, asynchronous CRT | 1020, 1095, 1778 | 1399, 1418, 1526 | 395, 458, 464 |
| The product's store | 822, 886, 903 | 1943, 2012 | 556, 675 |

After 140,000 requests, in one run, the product needed 265 µs and the handwritten client 141. Only the asynchronous CRT is clearly cheaper than the other SDK clients, by
about a quarter. It is a 23 MB native library, whose JNI classes cannot be relocated in the Spark and Flink jars. Apache 5 may be cheaper than 4, but not by more than the noise.
Apache 4 stays: it already shipped, and the fault tests know how it fails.

## Winning back time

A flight recording of the product's requests is flat: the HTTP client has 28% of the samples, unmarshalling 15%, signing 13%, marshalling 8%, the choice of an
authentication scheme 7% and the endpoint rules 2%. The lower bound is the handwritten client, which had only the first and the third.

| Attempt | Gain |
|---|---|
| No chunk signing, no `Expect: 100-continue`, no copy of the body, and no timer for small requests | None beyond noise at 1 KiB: compare the product's row with Apache 4. Omitting `Expect` saves a round trip where the SDK would send it. |
| Caching the endpoint and the authentication scheme | Not built. I expected the rules engine to dominate, but this SDK version caches its last result. |
| The HTTP client, the S3 client and the request path initialize on three threads | The first PUT and GET take 0.89 s instead of 1.23 s. |
| The third of those threads alone (`SdkInitializer`) | With the archive, a cold plan takes 0.88 s instead of 0.94 s, and an append 1.05 s instead of 1.19 s (medians of nine alternating runs). On a noisier four-core machine, seven runs showed no gain. |

So a request costs about twice the processor time that it did, and that was not won back. In a profile of `kobalt.json` it adds 17% to the servers' time, mostly for head probes.
What remains is to send fewer requests. [The cold start](../measurements/scale-runs.md#cold-start) is 0.1 to 0.2 s slower with the archive, and without one about equal to Iceberg's on the same client.

## What the SDK does not do

The existing failure tests, and the new ones, found these.

- It reports a PUT as successful if the status is 200, even with an error in the body. That could acknowledge a commit that does not exist, so `S3HttpClient` makes it an unknown outcome.
- It reads a 200 with an empty body as a listing without objects.
- It verifies a download's checksum only if the request asks for it, although validation is "on" by default.
- Its credential chain keeps only the text of a failure, and continues with the next source. That is why throttling by STS looked like missing credentials. `CredentialSource` selects one provider.
- It rejects whitespace before the XML declaration of a completed upload, which an old test sent and the handwritten parser skipped. That is not well-formed XML. The test now
  sends the whitespace after the declaration, and the ETag that a real result has.

MinIO showed two differences from Amazon's documentation: it ignores `If-Match` for an absent key, and it applies a policy's encryption condition to the parts of an upload.

The first cannot undo an erasure. Only log objects and log packs are replaced, and neither is ever deleted, not even with a dropped table. The simulation checks that on every deletion,
and its store now ignores the condition as MinIO does.

## Settings that were ignored

A model-made review compared the translation of `fs.s3a` settings with the constants of `hadoop-aws` 3.5.0. Each of these used another identity or encryption without an error.

| Case | Now |
|---|---|
| A Spark session's settings, and any change after a catalog's first use | The driver keeps a connection for each distinct set of settings. |
| A provider list without a source that Tablelog found first, such as a pod's web identity | The list selects the sources. Hadoop's default list does not, because it would exclude profiles and web identities in every Spark job. |
| A custom provider, signer or delegation token | Refused. The class implements the cluster's AWS SDK, and ours is relocated, so loading it would need a reflective adapter for each SDK version. |
| An algorithm from S3A with a KMS key from a variable, or the reverse | They are combined. Before, the account's default key was used. |
| A bucket's own credential store; Presto's spellings in Flink | Honoured |
| A DataStream job's settings | Refused at submission, because the builder reads the table before it sees the job. |

The SDK's profile provider accepts no HTTP client, and its own ignores `HTTPS_PROXY`. A system property or a service provider would have changed the application's other clients too,
so `ProfileCredentials` follows `role_arn` and SSO itself, and leaves keys and processes to the SDK.

The same review checked the failure tests that changed with the client. The test of Amazon's addresses had been deleted. Restored, it failed: the SDK sends `us-east-1` to the global endpoint.
Its standard defaults mode did not change that, so the client overrides the parameter of the endpoint rules.

## The first decision: a handwritten client

### Problem

A new process must open a table and plan within 0.9 s, and about five storage round trips take a
third of that. The AWS SDK's generated `S3Client` needed 0.7 to 0.8 s for its first PUT and GET on
loopback, which alone uses the budget. Its default retries also turn a lost response into a 412
against the caller's own write.

### Options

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

### Decision

The second row. The price is that `storage-s3` builds nine kinds of request itself, and that S3
Express directory buckets and access points do not work. `ExternalS3ObjectStoreTest` runs the
contract against a service that verifies signatures; it passes on MinIO. It has not been run against
Amazon S3.

### Wrong guesses and failures

- I expected the SDK's request pipeline to dominate steady-state CPU. It does not: once compiled, the
  two clients are within noise of each other. The gain is in cold start and warm-up.
- The first contract run on MinIO failed. MinIO closes a connection after a 412 without sending
  `Connection: close`, and the next GET took that connection from the pool. The client now discards
  the connection after a 412, and resends a read whose connection was closed. Writes are never resent.
