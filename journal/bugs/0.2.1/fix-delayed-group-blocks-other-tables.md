# A group that waited for a reservation blocked the upserts of other tables

**Found by** model-made tests of the fix for overload-narrow-batches-crash-sequencer. No release has it.

**Symptom.** A reservation delayed 320,000 upserts of one table, in a sequencer with 512 MiB. An upsert of an idle table then timed out after 20 s.

**Cause.** A group kept its part of `WorkingMemory.GROUPS` until its commit, through every wait, and so did the table's next group.

**Fix.** A group that has waited for 1 s, for its commit or for the previous group, discards its plan and releases its memory if other work needs it. Its request stays pending, and it takes the memory again only for another round. The next group yields by the same rule, so the two cannot deadlock. The cost is that such a round searches its keys and writes its files again. A group that lacks the budget for a hold keeps running rounds, and so keeps its memory.

**Test.** `DelayedGroupTest`.
