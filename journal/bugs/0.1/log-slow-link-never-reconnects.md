# A client on a slow link never reconnected to a restarted server

**Found by** a model tester, with a round trip of 1.6 s. 9b1592aa has it too.

**Symptom.** In 3 of 8 runs, commits timed out with "No server is reachable" for as long as the link stayed slow.

**Cause.** The ping of an unreachable server had a timeout of 2 s, and each timeout replaced the connection. A handshake and a ping took 2.4 s.

**Fix.** That timeout grows to twice the time of a failed ping, up to 8 s, until the server answers.

**Cost.** After a long power loss, a client replaces its connection every 8 s instead of every 2 s, so it may find the server about 4 s later.

**Test.** `ServerRouterTest.returnsToAServerWhoseHandshakeOutlastsTheFirstPingTimeout`.
