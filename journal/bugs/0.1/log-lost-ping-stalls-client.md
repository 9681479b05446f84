# A lost ping stalled a client for seconds

**Found by** a [model-made review](../reviews/test-strictness-review.md) of the overload simulation.

**Symptom.** After a crash that reset no connection, a client took a restarted server for silent for up to 4.6 s. The simulation had been given real ping timeouts and an allowance for that time.

**Cause.** A client sent no ping while another was in flight, so one that the crash had lost blocked all others until its timeout.

**Fix.** An unanswered ping is followed by another after 500 ms. The failure of a ping is ignored once a later one has been answered. Overlapping pings that time out replace the connection only once, so that a slow handshake can finish.

The simulation has its original fault again, in which a lost ping takes 30 s. Silent crashes have no allowance, and meet the same limit as all others. Seeds 0 to 511 pass.

**Cost.** A silent server gets two pings a second from each active client.

**Test.** `ServerRouterTest.findsARestartedServerAlthoughItsCrashHasLostAPing` and `ignoresTheTimeoutOfAPingOnceALaterOneIsAnswered`.
