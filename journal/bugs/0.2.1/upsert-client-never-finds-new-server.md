# A client that only upserts never found a replacement server

**Found by** model-made tests of 0b923a3e.

**Symptom.** After the only server was replaced by one at another address, every batch timed out against the old one.

**Cause.** Only routed requests ran the discovery and told it of an outage, and batches bypass the router.

**Fix.** Each pass of a batch runs the discovery, and a failed pass or a denial pings the servers through the router. A busy client now reads the list of servers every 30 s, as other clients do.

**Test.** `BatchRulesTest.findsTheServerThatReplacesItsOnlyOne`.
