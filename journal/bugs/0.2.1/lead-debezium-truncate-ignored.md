# Debezium's default hides a truncation

Found by model-made tests of 0b923a3e.

- **Symptom.** The table kept all rows after `TRUNCATE`.
- **Cause.** With the default `skipped.operations=t`, Debezium produces no record. The topic has the same records, at the same offsets, with and without the truncation, and LSNs have gaps in both cases. Connect gives a task no other connector's configuration.
- **Fix.** The sink cannot see the truncation, so in `debezium` mode it does not start until `tablelog.source.skipped.operations` declares the source's setting. The error names `none`, with which a truncation fails the task. The sink cannot verify the declaration. A line in the guide, the first attempt, left the default wrong.
- **Cost.** Every connector in that mode needs the setting. The bug's script needs it too, because it expects the connector to start.
- **Test.** `IncompleteEventTest.refusesEventsUntilTheSourcesSettingIsDeclared`, and `RecordTest.appliesDebeziumEventsWithTheGuidesConfiguration` for the event.
