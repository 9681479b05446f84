# `history` hid an upsert's writer and principal

Model-made tests of 0b923a3e found it.

**Symptom.** The row had "(group of 1)", no batch, and the principal of the server.

**Cause.** It showed only the entry's own fields.

**Fix.** It shows the writer id and batch of a group's only member, or of the one that `--writer-id` selects, and the members' principals.

**Test.** `TableCommandsTest.showsTheBatchOfAGroupsOnlyOrSelectedMember`.
