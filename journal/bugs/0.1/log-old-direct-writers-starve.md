# Direct writers of the first release starved beside a busy server

**Found by** a model-made run: 48 writers kept two new servers busy, and four writers of 667468c committed directly to the same table.

**Symptom.** At the server's distance from the store, the old writers committed 57 batches in 40 s. With 30 ms more for each request, they committed 7, with a median of 16 s.

**Cause.** They have no inbox. They ask for a pause in `log_yield`, which servers no longer read.

**Fix.** On a table of format version 1, a busy server reads that key after every eighth object, and pauses as the first release did. The distant writers then committed 19 batches, with a median of 2.2 s
and a maximum of 23 s. Each figure is one run, on three to eight cores. Every acknowledged file was in the table afterwards.

**Cost.** One GET for eight objects of a busy table of version 1. While old writers ask, the server pauses for up to a quarter of its time.

**Test.** None. Commit cec33c90 removed the pauses and their test, so writers of the first release [must commit through servers](../../../docs/reference/upgrading.md#while-clients-are-old).
