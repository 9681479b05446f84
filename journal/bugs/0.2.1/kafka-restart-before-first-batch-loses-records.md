# A restart before the first batch lost records

Found by model-made tests of 0b923a3e.

- **Symptom.** With `auto.offset.reset=latest`, the next task started at the new end.
- **Cause.** Nothing recorded where reading had begun.
- **Fix.** An empty batch stores the start as soon as the task knows it. Committing in `close` would not cover a crash or an invalid first record.
- **Cost.** One empty commit when a task first gets partitions.
- **Test.** `ExactlyOnceTest.keepsTheStartOfATaskThatCommittedNoRecord`.
