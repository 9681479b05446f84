# flink-secrets-in-job-graph

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** The serialized job graph had `s3.secret-key` and the values of `setEnvironment`.
- **Cause:** Flink stores the job's whole configuration in the graph: on 2.3.0, a job with only a discarding sink had the key too. The sink's settings hold a second copy.
  The graph is also the only way from a program to its tasks for the values of `setEnvironment`.
- **Failed attempt:** While the graph was built, the sink removed the key from its own settings and from the job's configuration. The graph still had the key, and `S3SettingsIT` failed,
  because its tasks no longer got one.
- **Fix:** High availability restarts a job from its stored graph without the client, so a key that only the client had cannot be hidden. The sink therefore refuses a secret variable, and takes the path of a file instead.
  It also refuses a secret S3 setting that the job's configuration lacks. One that the configuration has is accepted, because Flink stores it with any sink.
- **Cost:** None.
- **Test:** `DataStreamTest.storesNoSecretInTheJobGraph` and `S3SettingsIT`.
