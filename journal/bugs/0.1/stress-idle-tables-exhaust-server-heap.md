# Idle and dropped tables filled the heap of a server

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Each written table kept 52 MiB, until commits failed.
- **Cause.** Recent versions were limited for each table only, and the worker's polls kept every engine from becoming idle.
- **Fix.** `StateMemory` limits the estimated size of all tails and recent versions to a fifth of the heap. It frees the recent versions of the least recently used tables first, and then discards their engines. Cost: such a table is loaded again at its next request.
- **Test.** `StateMemoryTest.discardsTheTablesThatItHasWritten`
