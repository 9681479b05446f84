# A null from Debezium became the column's default

Found by model-made tests of 0b923a3e.

- **Symptom.** `has_consent = NULL` was stored as `true`.
- **Cause.** `JsonConverter` replaces null with the schema's default, in both the source and the sink. The source's converter writes the same bytes for a null and for the default, so no reader can see its change.
- **Fix.** The task fails at an optional field that equals its default, unless the connector names its converter and `replace.null.with.default`, and declares the source's setting in `tablelog.source.replace.null.with.default`. Events without a schema do not show their defaults, so `debezium` mode and `ExtractNewRecordState` need that declaration from the start. The sink cannot verify it, and cannot tell a row without a schema that the source has flattened from any other JSON.
- **Cost.** Such connectors need three settings.
- **Test.** `JsonConverterTest.refusesADefaultUntilTheConverterKeepsNulls`, `refusesADefaultUntilTheSourcesConverterIsDeclared` and `refusesToFlattenEventsUntilTheSourcesConverterIsDeclared`; `IncompleteEventTest.refusesEventsUntilTheSourcesSettingIsDeclared`.
