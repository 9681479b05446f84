# Clients that had missed a restart made servers compete

- **Found by:** The overload simulation, seed 107 of 512.
- **Symptom:** After a restart of three servers that reset no connection, 864 appends finished in 6.3 s, where about 900 are required. All 9,030 finished after 36 s.
- **Cause:** A client that has found a server unreachable expects a backlog there, and lengthens its silence timeout. One that learned of the restart only from a ping's uptime did not. It took the busy committer for silent, and made other servers write the log.
- **Fix:** Both clients lengthen the timeout. Seeds 0 to 511 pass. The change also shifts the events of a seed, and a comparison on more seeds did not finish, so other seeds may still fail.
- **Cost:** For 10 s after such a restart, that client needs up to 1.6 s instead of 0.2 s to leave a paused server.
- **Test:** `ServerRouterTest.extendsTheSilenceTimeoutAfterARestartThatOnlyTheUptimeShows`, and the seed in `SimulationTest.keepsItsThroughputOnOverloadSeedsThatFailed`.
