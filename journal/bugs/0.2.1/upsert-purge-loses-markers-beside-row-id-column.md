# A purge lost the markers of a table with a column named `_row_id`

**Found by** model-made tests of 0b923a3e.

**Symptom.** After `purge`, an older upsert brought a deleted row back. A column named `_last_updated_sequence_number` lost the marker's sequence value instead.

**Cause.** `MarkerWriter` matched the lineage columns, which hold the digest and the sequence value, by name too. They are renamed in such a table.

**Fix.** It matches field ids. No cost. Digests that 0.2.0 wrote as null cannot be recovered, because the purge erased their keys.

**Test.** `FieldMatchingTest.keepsPurgedMarkersBesideAColumnWithALineageName`.
