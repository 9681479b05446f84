# A denied read counted as a successful comparison of the stores

- **Found by** a model tester.
- **Symptom.** A writer without `s3:ListBucket`, on the wrong endpoint, committed a file that the table lacked.
- **Cause.** Its store answered 403 for the absent log object. The client then marked the server as verified, which turned off the lookup on the server.
- **Fix.** Only a log object that was read and compared verifies a server.
- **Cost.** The server looks up the objects of every commit of a client that cannot read the log.
- **Test.** `OtherStoreTest.deniesItsCommitsIfItsStoreAnswersAnAbsentLogObjectWithADenial`
