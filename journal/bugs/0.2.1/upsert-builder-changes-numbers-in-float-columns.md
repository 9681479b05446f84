# `ChangeBatchBuilder` rounded integers in floating-point columns

**Found by** model-made tests of 0b923a3e.

**Symptom.** The `Long` 9007199254740993 was stored as 9007199254740992, and 10^50 in a `float` column as infinity. `appendRows` refuses both.

**Cause.** `JavaValues` relied on `Value.of`, which rounds as the literal of a predicate must.

**Fix.** The rule of text input moved to `ValueRules.checkRounding`, and `JavaValues` applies it too. That covers `lookUpRows` and the Kafka sink, which now refuse such numbers.

**Test.** `ChangeBatchTest.refusesNumbersThatAFloatingPointColumnWouldChange`.
