# flink-secrets-in-job-graph

- **Found by:** A model-made review of the manual and the journal of 9b1592aa.
- **Symptom:** **Open.** The serialized job graph has `s3.secret-key` and the values of `setEnvironment`.
- **Cause:** Flink stores the job's whole configuration in the graph: on 2.3.0, a job with only a discarding sink had the key too. The sink's settings hold a second copy.
  The graph is also the only way from a program to its tasks for the values of `setEnvironment`.
- **Fix:** None was built. Without the sink's copy, Flink's would remain, and task managers that lack the key in their own `config.yaml` would lose access.
  A token and a key in the process's environment were not in the graph, so the manual recommends that.
- **Cost:** None.
- **Test:** `DataStreamTest.storesNoSecretInTheJobGraph`, which is expected to fail.
