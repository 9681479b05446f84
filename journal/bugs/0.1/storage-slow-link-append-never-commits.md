# Concurrent uploads on a slow link timed each other out

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** An append of 50 MB into 32 partitions over a link of 2 MB/s failed on every run, after sending 200 MB.

**Cause.** Each upload's timeout assumed that it had the link to itself. 32 ran at once, each with up to three copies, and all restarted together.

**Fix.** `UploadWindow` admits only the bytes that the link has been seen to carry in half a timeout, starting at 8 MiB. A failure that the load cannot explain opens the window, so that
uploads do not fail one at a time in an outage. `HedgeBudget` limits the copies.

**Failed attempt.** The first estimate assumed that all running uploads had had equal shares. They start at different times, so it was far too high, and the append sent 151 MB.

**Cost.** A new client sends 8 MiB before it knows its link. A client whose single connection carries under 1 MB/s sends large parts one at a time. An outage fails a set of
uploads up to three times later. Separate clients on one link do not share a window.

**Test.** `UploadWindowTest`.
