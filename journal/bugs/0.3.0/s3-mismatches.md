# Mismatches with Amazon S3

A model-made review of S3's documentation found these. None was run against Amazon S3.

| S3 | Change |
|---|---|
| The completion of a multipart upload can take minutes, and sends whitespace meanwhile. | From 41 parts on it had a total timeout of 10 s. It now has 15 minutes, and the socket timeout still detects silence. |
| Expired delete markers stay unless a rule removes them. | `doctor` warns. |
| SSE-KMS calls KMS for each request without a Bucket Key. | `doctor` warns. The bucket's setting covers all clients, so there is no option. |
| Paging needs sorted listings that honour `start-after`. | Another listing of objects is a permanent failure, and `doctor` checks it. |
| A multipart object's `Last-Modified` is its initiation. | The simulator does the same. An Iceberg client's second upload of a name therefore goes unnoticed if it began before the first one's commit. |
| A prefix takes 3,500 writes a second. | None. Scattered upserts can exceed that, and only the simulator's profile `s3-throttled` shows it. |
