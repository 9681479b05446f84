# A worker bypassed its server's token

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A server with a `read` token compacted tables, without a principal or a warning.
- **Cause.** The worker got no server list if the token lacked a right.
- **Fix.** A worker with a restricted token uses the servers, which enforce its rights. Those tables get no compaction or purge until the token is corrected, and the server warns every minute. A server with no token at all keeps a direct worker, like any client without a token, and warns once.
- **Test.** `WorkerProcessTest.usesServersWhateverTheRightsOfItsToken`
