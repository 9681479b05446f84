# log-moved-server-accepts-missing-file

- **Found by:** A model tester.
- **Symptom:** A server restarted on a copy of the warehouse, and a running writer then committed files that only the old store had.
- **Cause:** One comparison of the stores counted for all servers, and for the catalog's life. Repeating it would not help, because a fresh copy has
  the same log.
- **Fix:** A server process has a random id. Until a client has seen a new log object of that process in its own store, the server looks up one object
  of each commit. The client refuses the commit if only its own store has that object.
- **Cost:** The first commit of each client after a failover or restart waits for one more HEAD. A released server makes no such lookup.
- **Test:** `OtherStoreTest.checksARestartedServerAgain`
