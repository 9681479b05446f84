# Fingerprints of unreleased builds are not looked up

**Open**, for tables that a build between two releases wrote.

- **Found by:** A model tester.
- **Symptom:** A stream that such a build had started wrote its input again from a new checkpoint.
- **Cause:** Later fixes changed the text that a fingerprint hashes. Only the current form and that of 9b1592aa are looked up.
- **Fix:** None was attempted, because no release stored that form. A checkpoint [stores the current fingerprint](spark-edited-stream-new-checkpoint-doubles-rows.md) in its next micro-batch.
