# A stale read could precede the answer of `findCreation`

- **Found by** a model tester, as a lead, and reproduced by the test below.
- **Symptom.** After `findCreation` had returned a replacement, or `loadTable` had reported a drop, a read with a staleness bound still accepted an earlier version.
- **Cause.** Only handles raised [the catalog's highest version](log-stale-read-behind-other-handle.md).
- **Fix.** Both calls raise it too.
- **Cost.** None.
- **Test.** `ReplacedTableReadTest`.
