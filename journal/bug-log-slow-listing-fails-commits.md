# Slow listings failed the commits of new tables

**Found by** a model tester.

**Symptom.** With slow listings, no table without a hint could be opened, and such loads delayed a server's other tables.

**Cause.** [The fix for log gaps](bug-known-k02-commit-into-log-gap.md) listed whenever the hint was absent, which is normal below 16 log objects.

**Fix.** A load waits at most 5 s for a listing inside the limiter of loads, and the rest outside it. The S3 client gives listings ten times its timeout after one has timed out, so slow ones complete.
An earlier fix opened the table without the listing, which [let a commit fork the log](bug-log-gap-after-old-hint.md).

**Cost.** A listing that never succeeds still fails the opening, with a retryable error.

**Test.** `SlowListingTest` and `S3ObjectStoreTest.completesAListingThatTakesLongerThanTheRequestTimeout`.
