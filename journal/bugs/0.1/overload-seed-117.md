# Calls that a restarted server had lost waited for their deadline

**Found by** the overload simulation: seed 117, and after other changes had shifted its events, seed 172.

**Symptom.** After a restart within 100 ms that reset no connection, throughput stayed below half of the capacity.

**Cause.** The new process answered every ping, so the client took it for healthy. The calls that the old one had lost filled the client's window for 30 s.

**Fix.** A ping's answer has the server's uptime. The client sends each unanswered call again that is older than that.

**Cost.** One optional field in `Acknowledgement`. With an older server or client, such calls wait as before.

**Test.** `SimulationTest.keepsItsThroughputOnOverloadSeedsThatFailed`, `ServerRouterTest.resendsOnlyTheCallsThatARestartedServerHasLost`.
