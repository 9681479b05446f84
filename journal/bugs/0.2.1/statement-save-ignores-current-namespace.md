# `save` overwrote a table of another namespace

**Found by** model-made tests of 0b923a3e.

**Symptom.** After `USE lake.staging`, `save("orders")` replaced the rows of `default.orders`. `load` and `start` had the same fault.

**Cause.** `TablelogFormat.resolveName` took the session's catalog, but always the namespace `default`.

**Fix.** `Identifiers.checkUnqualifiedName` refuses a name without a namespace while the catalog's current namespace is another one, in the active session and in the DataFrame's. Following the current namespace was rejected: it would move existing jobs and their checkpoints to another table.

**Cost.** Such jobs must write `default.orders`.

**Test.** `CurrentNamespaceTest.refusesUnqualifiedPaths`, and `acceptsUnambiguousNames` for the valid names.
