# `query` refused a column with a namespace

**Found by** model-made tests of 0b923a3e.

**Symptom.** `sales.orders.id` was not found.

**Cause.** A table got its simple name as an alias, and its columns kept their qualifiers.

**Fix.** `QualifiedColumns` gives such a table a distinct alias, and rewrites its columns. If the query also uses `orders.id` while two tables have that name, it is refused, because the column could bind to the other one.

**Cost.** None.

**Test.** `ViewQueryTest.resolvesColumnsThatNameTheirNamespace`.
