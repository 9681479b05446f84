# Large batches of several tables exhausted a sequencer's heap

**Found by** model-made tests of 0b923a3e.

**Symptom.** Eight tables each got 500,000 narrow upserts at once. A sequencer with 512 MiB crashed every 12 s, and committed none.

**Cause.** Admission charged only a batch's values, a twentieth of its working memory, and the groups of all tables ran at once.

**Fix.** Each group allocates 400 bytes a change, plus twice its values, from `WorkingMemory`, a quarter of the heap. That also bounds a group's size, and a larger batch runs alone. Small groups have their own budget. The cost is that large groups wait for each other.

**Test.** `SmallHeapTest`, case "narrow rows".
