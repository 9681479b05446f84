# Concurrent changes of a view got wrong answers

- **Found by:** A model-made history check of cb78466b.
- **Symptom:** Of two `create-view --replace` commands for a new view, one failed with "exists already". Two concurrent `drop-view` commands both reported a drop.
- **Cause:** A replacement that found no view sent a plain creation, and did not repeat its refusal. The catalog answered every change of a view with true, although its receipt said that nothing had changed.
- **Fix:** The refusal is a conflict if a view now has the name, so the replacement repeats. The answer comes from the receipt.
- **Cost:** One more read of the catalog after such a refusal. If a third client drops the view before that read, the refusal stands.
- **Test:** `ConcurrentNameChangeTest.replacesAViewThatWasCreatedConcurrently` and `reportsAViewAsAbsentToADropThatLosesToAnother`.
