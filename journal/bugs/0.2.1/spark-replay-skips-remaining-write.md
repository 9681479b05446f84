# A replayed function skipped its remaining write

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After a crash between two writes, a `foreachBatch` function that tests `isEmpty` skipped the second, because a random value or a foreign input now gave it no rows.
- **Cause:** Only a write checked that the replay was exact.
- **Fix:** `FunctionReturns` repeats those checks when the function returns, before Spark's commit log. They apply only if the function has run a query for its result, and no attempt has recorded its return.
- **Cost:** One more checkpoint write in each micro-batch of a function that runs such a query and has other inputs. If it crashes between its last commit and its return, an inexact replay needs `acceptInexactReplay`. The hook replaces a private field of Spark's sink.
- **Test:** `FunctionReplayTest.refusesAFunctionThatSkipsItsRemainingWrite` and the three tests after it.
