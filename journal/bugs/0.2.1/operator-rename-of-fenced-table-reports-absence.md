# `rename` took a fenced table for an absent one

- **Found by** a model tester.
- **Symptom.** It exited with 2 and "does not exist", where 0.2.0 named the promoted replica.
- **Cause.** The fix of concurrent drops turned every `TableDroppedException` into an absence, and a fence refuses with that type too.
- **Fix.** The client reads the head after the refusal, and keeps the refusal if that incarnation still exists.
- **Cost.** One read after such a refusal.
- **Test.** `PromotedTableTest.namesTheReplicaWhenAFenceRefusesARename`
