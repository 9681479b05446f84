# A row client's JVM ended during an update

**Still open: not reproduced.** A model-made test saw it once in 20 rounds, with no message.

I ran 20 rounds of 8 s on a directory warehouse. Five JVMs with heaps of 500 MB ran appends, merges, updates, deletes, overwrites, compactions, restores and schema changes,
and were paused at random. They completed 54 updates. No JVM ended, and every version equalled a serial execution. The machine was saturated, so the rounds were small.

The command line calls `System.exit` only when it ends, and `halt` only in the maintenance command. I found no cause, and added no test.
