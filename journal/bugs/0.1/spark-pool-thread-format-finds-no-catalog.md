# `format("tablelog")` found no catalog on a pool thread

- **Found by:** A model tester.
- **Symptom:** In PySpark, `save` and `start` on a pool thread refused a fully qualified name.
- **Cause:** The catalogs were read from `SQLConf.get()`, which is empty on a thread without an active session.
- **Fix:** They are read from `SparkSession.active()`, which falls back to the default session.
- **Test:** `FormatTest.usesTheDefaultSessionOnAThreadWithoutAnActiveOne`.
