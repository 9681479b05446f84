# Import refused a partition value with a line terminator

- **Found by:** A model tester.
- **Symptom:** A directory with U+2028 in a value "is not an absolute path".
- **Cause:** The pattern for absolute locations used a dot without `DOTALL`.
- **Fix:** It has that flag.
- **Cost:** None.
- **Test:** `ImportTest.resolvesLocationWithLineSeparator`
