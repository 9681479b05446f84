# A key wider than the source's kept old rows

Found by model-made tests of 0b923a3e.

- **Symptom.** With PostgreSQL's default replica identity, deletes had no effect, and an update of the extra column left both rows.
- **Cause.** Such an update has no `before`, and a delete's `before` has 0, `""` or the default outside the identity.
- **Fix.** An update without `before`, and a delete whose key may have such a value, must match a stored row, or are invalid. Events of a full identity pass.
- **Cost.** A lookup for each commit with such events.
- **Test.** `IncompleteEventTest.refusesEventsThatLackTheOldValueOfAWiderKey`.
