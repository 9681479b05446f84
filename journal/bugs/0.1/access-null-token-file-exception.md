# A null in the token file threw NullPointerException

Found by model-made directed tests of 9b1592aa.

- **Symptom.** The error did not name the file, and a reload printed a stack trace every 2 s.
- **Cause.** The parser accepted null as the document, as a grant and as a right.
- **Fix.** Each is refused, and every error about the content names the file.
- **Test.** `SecurityTest.namesATokenFileWithInvalidContent`
