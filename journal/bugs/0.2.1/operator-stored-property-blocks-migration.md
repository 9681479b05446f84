# A property that 0.2.0 stored blocked every catch-up

A model-made test of 7792c694 found it. It is a regression of e85585a9.

**Symptom.** After 0.2.0's `migrate --property erasure_deadline=14d`, every `migrate` and `adopt` refused that property, and nothing could remove it.

**Cause.** Each run validated the stored properties as if they were new.

**Fix.** A run validates only the source's comments, and the values that `--property` changes.

**Test.** `CatchUpTest.keepsAStoredPropertyThatWouldNowBeRefused`.
