# A merge on "equal or both null" compared all pairs

- **Found by:** Model-made tests of 888fd929.
- **Cause:** `JoinKeys` took only `=` and `<=>` of binary-comparable types as keys.
- **Fix:** It rewrites the disjunction as `<=>`, also if one operand is cast, and hashes the collation keys of strings.
- **Rejected:** Optimizing `ON` inside a `Join`, for Spark's own rules. They move conjuncts into the join's inputs, from which the connector would have to collect them again.
- **Test:** `JoinKeyTest`, whose inputs exceed the planner's limit of pairs.
