# Leads on statements beside streams

Unless a line says otherwise, it comes from reading the code after [the fixes for starving merges](../0.2.1/nightly-concurrent-merges-starve.md).

| Lead | Outcome |
|---|---|
| A fast statement starves behind slow ones. | Already fixed: slow statements wait outside the queue, and a turn keeps its position. |
| Compaction resets the count of rounds that exceed the reservation. | Already fixed in `WriterDelays.countOverlongRound`. |
| Turns delay compaction, so twenty merges do not finish. | Fixed, and run: all twenty commit in 183 s on two cores. |
| A statement fails just when the driver would take over. | Already fixed: rounds of tasks do not count while the driver can take over. |
| Over 250 small files go to slower tasks. | Fixed, and run. The limit follows the driver's concurrent reads, not measured times. |
| A paused round causes a turn. | Intended. The turn delays no append, and ends with the commit. |
| Waiting rounds exhaust the limit of 1,000. | Already fixed: a waiting statement only polls. |
| A hold that nearly expired is counted as expired. | [Already fixed](../0.2.1/hold-counted-as-expired.md). |
| A group's refusal rests on an unconfirmed definition. | Already fixed in `Sequencer.runTransaction`. |
| A sequencer commits nothing on saturated cores. | See [upsert-starvation](../0.3.0/upsert-starvation.md). |
| A killed sequencer delays others for up to two minutes. | Already fixed: its turn ends after 3 s, and its hold after three rounds or 30 s. |
| A group whose round exceeds 10 s never commits. | Already fixed: the limit is 30 s, beyond which it fails with the cause. |
| A fast committer's clock lets a dead reservation stop compaction. | It cannot: `LeaseClaims.isReserved` only moves partitions into a commit of their own, and `StepCommitter` discards at most one copy of each in a row. |
