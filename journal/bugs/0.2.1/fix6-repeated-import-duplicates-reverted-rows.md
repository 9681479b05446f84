# A repeated import doubled rows that a revert had brought back

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** After several restores and the revert of the last one, `import --rewrite` committed the location's rows again.

**Cause.** [The repeated import](../0.1/operator-undone-import-cannot-be-repeated.md) looked for a revert of only one restore.

**Fix.** It looks at every restore after the first import.

**Cost.** One batch lookup for each restore. A reverted restore that did not involve the import refuses it too.

**Test.** `RowCommandsTest.refusesAnImportWhoseRowsTheRevertOfALaterRestoreBroughtBack`.
