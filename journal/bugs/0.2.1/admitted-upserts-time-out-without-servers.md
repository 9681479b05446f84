# The error of an upsert did not say that it waits for a server

**Found by** model-made tests of 0b923a3e.

**Symptom.** With its only server down, a client's append committed directly, but its upsert timed out with only a connection error.

**Cause.** Upserts have no direct fallback by design, because hundreds of clients with their own sequencers would livelock.

**Fix.** That rule stays. The error now states it, with the remedies: start a server, or run `servers --remove`.

**Test.** `BatchRulesTest.explainsThatUpsertsWaitForAServerDespiteDirectFallback`.
