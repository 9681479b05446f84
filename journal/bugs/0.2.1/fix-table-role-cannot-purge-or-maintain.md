# A role for one table's directory could not run `maintain T` or `purge T`

Found by model-made tests of the fix 418f9856. Both commands failed with HTTP 403 for `catalog.log/`, and the worker did no work.

**Cause.** The search for dropped tables of the same name always needed the catalog.

**Fix.** After a denial, the log in `T/` decides: another directory can take the name only after a rename or a release there. Without one, no such table exists. With one, the purge erases its own table and reports `DROPPED_TABLE`, and the worker maintains its own table and logs a warning.

**Cost.** One read of the table's head after each denial.

**Test.** The two tests of `ErasureCoverageTest` that have `WithoutAccessToTheCatalog` in their names.
