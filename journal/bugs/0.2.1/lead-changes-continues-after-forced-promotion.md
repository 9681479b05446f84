# A start version survived its loss in a forced promotion

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** After `promote --force` at version V, `changes --from N` and `starting-version` with N > V continued in other commits once the new log had passed N.
- **Cause.** A name and a version do not say on which side of the promotion the reader was.
- **Fix.** `NamedVersions` refuses such a version unless the caller declares the table. `ForcedPromotions` reads from the log whether a fence preceded the promotion, which covers those of 0.2.0 and later failbacks. A flag in `backup_state` would cover neither. After a drop and a create, only the newest promotion is known.
- **Cost.** The number of lost commits is unknown, so the refusal lasts for the life of the directory: such jobs use `DIRECTORY/`, and in Spark `starting-timestamp`. Each start reads the head once more, and in a promoted table the log around each promotion.
- **Test.** `PromotedTableTest`
