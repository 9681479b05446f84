# A running process failed one read after the repair of a baseline

- **Found by** a model tester, as a lead.
- **Symptom.** A process that had loaded a version from the lost baseline reported an absent part, although cleanup had replaced the baseline.
- **Cause.** `VersionResolver` reloaded a cached version only for a baseline with a higher sequence, and a repair keeps the sequence.
- **Fix.** It also reloads after a replacement at the same sequence, at no cost. The same change in `BaselineRetry` affected no test, and was undone.
- **Test.** `RepairedBaselineTest.scansAVersionThatWasLoadedFromTheLostBaseline`.
