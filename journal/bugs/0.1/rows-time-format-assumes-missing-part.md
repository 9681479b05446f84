# A time format assumed a missing offset or month

A model tester reported the lead, and the test below showed it.

**Symptom.** With `%z`, a value without an offset was stored as UTC. The mistyped format `%Y-%M-%d` stored every timestamp in January.

**Cause.** The offset was optional in the parser, and the month had a default.

**Fix.** `StrptimeFormat` requires the offset, and refuses a day without a month or a minute without an hour.

**Test.** `TextParserTest.requiresOffsetThatFormatDeclares` and `refusesFormatThatDeterminesNoTime`.
