# A lambda parameter read the column of a table

- **Found by** a model-made review of `query`.
- **Symptom.** With `FROM sales.orders`, `lambda orders: orders.id` gave the table's `id`.
- **Cause.** `QualifiedColumns` ignored the scopes of lambdas, and DuckDB prefers a table's alias to a parameter.
- **Fix.** It leaves the fields of parameters alone, and gives the table another alias. A name without a namespace, or an explicit alias, keeps DuckDB's own rule.
- **Cost.** None.
- **Test.** `ViewQueryTest.prefersALambdaParameterToATableOfANamespace`
