# A stream's rebuilt batches were refused for ever after a key change

**Found by** model-made tests of 0b923a3e.

**Symptom.** With a server, every batch built from `table.getDefinition()` was refused after another process had declared a sequence column.

**Cause.** A handle that only sent batches never read a newer definition.

**Fix.** The handle reads the head before it reports an invalid batch, which costs one read for each such refusal.

**Test.** `BatchRulesTest.updatesTheHandlesDefinitionAfterAnOutdatedBatch`.
