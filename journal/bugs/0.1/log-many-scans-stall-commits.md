# A transaction with thousands of scans never committed

**Found by** a model tester.

**Symptom.** A transaction that had scanned 5,000 partitions one at a time timed out beside streams that wrote other partitions, or delayed their appends by seconds.

**Cause.** The conflict check tested every predicate on every changed file, which was slower than the log grew.

**Fix.** `DisjunctionIndex` arranges the predicates as a search tree with the same results. Conflict checks, reservations and the change feed use it.

**Cost.** Building the tree sorts the predicates once for each level, and copies their values. Predicates that share no column with a bound or a list of values are still tested one by one.

**Test.** `ReadSetTest.testsAFileAgainstFewOfManyPredicates`, `DisjunctionIndexTest`.
