# pyiceberg failed on Delta's extra columns

Model-made tests of 0b923a3e found it.

**Symptom.** A scan failed with "Could not find field with name: _change_type".

**Cause.** pyiceberg needs every stored name in the name mapping, which had only those of the schema.

**Fix.** The inspection records every other name as a retired one, with an id from 2,000,000,000 on, which no source assigns. Catch-ups keep these names, and those that the source drops.

**Test.** `IcebergForeignFileTest.mapsEveryNameOfAMigratedFile`.
