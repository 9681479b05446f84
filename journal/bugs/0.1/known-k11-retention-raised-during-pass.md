# A running pass expired a version after its retention was raised

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A version was read after `alter --set-property retention=30d`, and a delayed pass then expired it.
- **Cause.** The `retain` request did not name the definition from which it was computed.
- **Fix.** It requires that definition version, and the pass deletes by the retention of the head that it reads afterwards. Cost: any `alter` during a pass leaves its expiry to the next one. Servers of earlier releases ignore the condition. The stored retention is outside the log, so raising it applies from the next pass.
- **Test.** `RetentionTest.keepsAVersionWhoseRetentionIsRaisedDuringThePass`, and the seeded bug `retention-of-outdated-definition`
