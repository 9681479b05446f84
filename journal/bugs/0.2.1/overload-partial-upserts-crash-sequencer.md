# Partial upserts of several tables exhausted a sequencer's heap

**Found by** model-made tests of 0b923a3e.

**Symptom.** Ten tables of 30 KB documents each got a batch of 16 KB that set a small column. A sequencer with 512 MiB crashed every 3 s, and committed none.

**Cause.** Every table's group read and wrote its old rows at once, with its own buffers, and admission charged only the batch.

**Fix.** The fetched bytes of old files come from a budget of an eighth of the heap, and the writers share their memory limit. A file's compressed size does not bound its decoded batches, so the number of files in decoding is limited too: one for each 256 MiB of heap, whose rows are copied 2 MiB at a time. A first version, with at least two files and whole batches, still exhausted 256 MiB in some runs. Partial upserts of different tables may now wait for each other.

**Test.** `SmallHeapTest`, case "wide old rows".
