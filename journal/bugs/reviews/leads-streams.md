# Leads in the Flink and Kafka connectors

A model examined these leads of 0b923a3e, and changed no code for them.

| Lead | Result |
|---|---|
| A late `UPDATE_AFTER` cancels a retraction | Already fixed: `flink-late-after-image-cancels-delete` |
| A declaration or a row omits struct members | Already fixed: `flink-upsert-erases-added-struct-member` |
| The scans of a statement read different versions | Already fixed: `flink-scans-read-different-versions` |
| Flink 2.3 could omit its upsert materializer | Not reproduced: `ChangeOrderTest.plansAMaterializerIfAJoinCanReorderAKey` finds it in the plan |
| The source needs credentials in the job manager | Intended, and in the manual |
| The digest covers intermediate changes | Already fixed: `flink-digest-covers-intermediate-changes` |
| Flink 2.3 merges equal sinks | Flink's behavior. The manual names the setting that restores such a savepoint; that was not run |
| Rescaling from an unaligned checkpoint reorders changes | Already fixed: an upsert sink aligns its exchanges, as `ChangeOrderTest.alignsCheckpointsOnEveryExchangeBeforeAnUpsert` checks |
| A checkpoint of over 10,000 partitions stays pending | Already fixed: `UpsertLimitsTest` |
| Flink's state after an undrop | Not reproduced: `UndropTest` resumes sinks, and `PromotionTest` lagging sources |
| A stale Kafka task commits after a reset | Already fixed: `ExactlyOnceTest.failsAStaleTaskAfterAReset` |
| A reset fails for a topic without a table | Already fixed: `ExactlyOnceTest.resetsAGroupThatHasATopicWithoutATable` |
| A new table keeps the promotion of a dropped one | Already fixed: `ExactlyOnceTest.acceptsTheGroupsOffsetInATableThatReplacedAPromotedOne` |
| `add-columns` cannot hold a `NanoTimestamp` | Already fixed: it becomes a string, as `RecordTest` checks |
| The guide names no version of Connect or of the format | Already fixed |
| A table is replaced under a Kafka task | Not reproduced: the task fails, and the next resumes at the stored offset, in `ExactlyOnceTest.resumesAtItsOffsetInAReplacedTable` |
| A sink continues after a forced promotion lost its commits | Not reproduced: `PromotionTest` and `ExactlyOnceTest` lose some and all commits |
| Protobuf converters, Debezium's other databases, Flink's catalog with tokens | Not run |
