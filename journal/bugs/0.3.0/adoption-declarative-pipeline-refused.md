# A pipeline's full refresh left its tables empty

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** A full refresh truncated a streaming table, and its flow was then refused. So was a second flow into one table.
- **Cause:** A flow cannot set sink options, so each committed as `default-stream`, which accepts one checkpoint.
- **Fix:** `PipelineFlow` gives each flow its own series of writer ids. A new checkpoint takes the next one if the table has been empty since the flow's last output, and fences the former one.
- **The same kind:** A refresh with another column type truncated the table, and its `ALTER` was then refused. `EmptyTableTypes` makes that a replacement. Dropping and adding the column would have moved it to the end.
- **Rejected:** The number of Spark's checkpoint directory as the generation. Spark creates that directory before it truncates the table, so a crash between the two would load all input twice. After a loss of the pipeline's storage the numbers start at 0 again, so a full refresh would be refused.
- **Test:** `PipelineFlowTest`.
