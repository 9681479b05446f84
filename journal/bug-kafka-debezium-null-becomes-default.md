# A null from Debezium became the column's default

Found by model-made tests of 0b923a3e.

- **Symptom.** `has_consent = NULL` was stored as `true`.
- **Cause.** `JsonConverter` replaces null with the schema's default, in both the source and the sink.
- **Fix.** The task fails at an optional field that equals its default, unless the connector names its converter and `replace.null.with.default`. The source's side is open: its converter writes the same bytes for a null and for the default, so no reader can see the change. The guide gives the source's setting.
- **Cost.** Connectors with such fields need two settings.
- **Test.** `JsonConverterTest.refusesADefaultUntilTheConverterKeepsNulls`; `storesANullThatTheSourcesConverterReplaced` is expected to fail.
