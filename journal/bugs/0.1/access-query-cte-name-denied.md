# A query loaded the name of a WITH clause as a table

A model tester found it.

**Symptom.** A token with rights on one table was denied the table `recent`, which was the name of a subquery.

**Cause.** Every name in a FROM clause was loaded, and only a missing table was tolerated.

**Fix.** `SelectStatement` tracks the scope of each WITH clause, and omits the names that one shadows.

**Test.** `QueryTest.readsNoTableThatWithClauseShadows`.
