# A direct writer with high storage latency starved beside a moderately loaded server

- **Found by** a model-made test of the fixes to 0.2.0.
- **Symptom.** Beside a server with 8 to 15 appends a second, a direct append with 100 ms of storage latency ended with `outcome_unknown`.
- **Cause.** A server that wrote for less than half of the time never read slot 0 of the inbox. It compared its idle intervals with its own attempt time, but a slower writer lost every race.
- **Fix.** A server reads slot 0 after every eighth object that it creates, at any rate.
- **Cost.** One GET for eight log objects of a lightly loaded server, outside the commit's path. An idle server sends none.
- **Test.** `BusyServerTest.commitsADistantDirectWriterBesideAModerateLoad`.
