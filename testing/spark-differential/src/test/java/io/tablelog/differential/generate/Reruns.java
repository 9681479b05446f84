package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.sql.RuntimeConfig;

/** Gives writes batch ids, so that only their first successful run may have an effect. */
final class Reruns {
  private final Choices choices;
  private int batchCount;

  Reruns(Choices choices) {
    this.choices = choices;
  }

  Step addBatchOptions(Function<Map<String, String>, Step> generator) {
    String number = allocateBatchNumber();
    return runReferenceOnce(
        generator.apply(Map.of("txnAppId", "job", "txnVersion", number)), number);
  }

  Step addBatchSettings(Step step) {
    String number = allocateBatchNumber();
    Action action =
        choices.pickValue(
            step.action()
                .withSetting("spark.tablelog.writerId", "job")
                .withSetting("spark.tablelog.batchNumber", number),
            step.action()
                .withSetting("spark.databricks.delta.write.txnAppId", "job")
                .withSetting("spark.databricks.delta.write.txnVersion", number));
    return runReferenceOnce(step.withAction(action), number);
  }

  private String allocateBatchNumber() {
    return Integer.toString(batchCount++);
  }

  /** Delta's own batch ids are no reference: it repeats a statement that changed no row. */
  private static Step runReferenceOnce(Step step, String batchNumber) {
    String key = "committed" + batchNumber;
    return step.withReference(
        Action.ofCommand(
            "only the first run of batch " + batchNumber,
            engine -> {
              RuntimeConfig settings = engine.getSession().conf();
              if (settings.getOption(key).isEmpty()) {
                step.reference().body().runOn(engine);
                settings.set(key, true);
              }
            }));
  }
}
