# A reservation blocked Iceberg appends to other tables

Model-made tests of 0b923a3e found it.

**Symptom.** With 130 waiting appends, one to another table waited until the reservation ended.

Its cause, fix and test are those of [overload-iceberg-appends-block-other-tables](overload-iceberg-appends-block-other-tables.md).
