# spark-fingerprint-variants-double-rows

- **Found by:** A model tester.
- **Symptom:** A new checkpoint doubled rows after a join input gained a column name of the other, after one of two path patterns gained a match, or after an edit without input.
- **Cause:** The fingerprint hashed the analyzed plan, which depends on the schemas and files of the inputs. Each of three refinements left further variants.
- **Fix:** A query has one fingerprint for each streaming source, and a new checkpoint is refused if any of them has rows. No operator or static input is hashed.
  Sources alone would refuse streams that tag one input with their own names, as those of the connector fault test do. Such rows cannot be equal, so queries
  with other values in the same constant columns differ. One hash of all constants was not enough: it changed when a union gained a branch, or an edit added a constant column.
  The writer ids of 9b1592aa show no source, so they must [register](spark-stream-without-fingerprint-doubles-rows.md) like those of 667468c.
  Their exact hash is still looked up, because a server of that release lists no writers.
- **Cost:** A second query on one source and table needs a `writer-id` unless the value of a constant column differs. After a table was emptied, a new checkpoint ends all
  queries on its source, which continue with a new `writer-id`. Each further source takes one empty commit.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.refusesEveryFurtherCheckpointWithoutAWriterId` and `StoredCheckpointTest.refusesNewCheckpointOfAnEditedQueryOfTheSecondRelease`.
