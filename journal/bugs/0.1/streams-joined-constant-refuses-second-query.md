# streams-joined-constant-refuses-second-query

- **Found by:** A model tester.
- **Symptom:** The second of two tagged streams was refused if the tag was on the other side of a join from their shared source, or was renamed. No release had it.
- **Cause:** A source got only the constants of its ancestors, matched by name.
- **Fix:** Constants follow their columns through aliases and unions, and a join adds those that its other side puts into every row.
- **Cost:** None.
- **Test:** [One default stream](../../decisions/stream-identity.md) has replaced the fingerprints and their tests: every further start without state needs a `writer-id`. See `StreamWriterIdTest.keepsTheWriterIdOfASecondQueryInItsCheckpoint`.
