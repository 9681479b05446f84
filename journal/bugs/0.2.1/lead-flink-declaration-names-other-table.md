# lead-flink-declaration-names-other-table

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A declaration of `orders` in the database `sales` wrote to `default.orders`, and one with `LIKE clicks` read `orders`.
- **Cause:** The table's name defaulted to the object name, without its database or its original.
- **Fix:** An unqualified name is refused in a database that has the name of another namespace. The catalog always passes its table's name, which `LIKE` copies. A write through such a copy of a table in `default` is refused without `table`, because it used to reach the table of its own name.
- **Cost:** Those declarations need the option `table`.
- **Test:** `SqlCatalogTest.refusesAnUnqualifiedDeclarationInAnotherNamespace` and `readsTheOriginalOfADeclarationWithLike`.
