# The status page showed stale state as current

Found by model-made tests of 667468c.

- **Symptom.** With storage down the page looked healthy. A server that did not commit a table showed released leases, and none after a restart.
- **Cause.** The page showed one server's memory, without saying so.
- **Fix.** Each refresh reads storage and confirms each loaded table's head, for up to 2 s, and marks what it could not confirm. That costs a request for each loaded table, and keeps none in memory. The headings say that the tables, rates and refusals are this server's. It still loads no table by itself.
- **Test.** `StatusPageTest.reportsAStorageOutage` and `reportsTheCurrentLeasesOfATableThatAnotherProcessCommits`
