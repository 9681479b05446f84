# A rename that storage denied had an unknown outcome

- **Found by** a model-made review of the catalog.
- **Symptom.** If the role could write `catalog.log/`, but not read or write the directory of the new name, `rename` exited with 4.
- **Cause.** That denial comes from another table's engine, which wraps it, and only unwrapped denials were translated.
- **Fix.** Any denial before the write that decides is `PERMISSION_DENIED`. There is no cost.
- **Test.** `CatalogDenialTest.reportsADeniedAccessToTheDirectoryOfTheNewNameAsAPermissionFailure`
