package io.tablelog.spark.write;

import io.tablelog.core.expression.Predicates;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsDynamicOverwrite;
import org.apache.spark.sql.connector.write.SupportsOverwriteV2;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;

/** Builds an append, or an overwrite by condition or by partition. */
public final class TablelogWriteBuilder implements SupportsOverwriteV2, SupportsDynamicOverwrite {
  private final TableVersion target;
  private final LogicalWriteInfo info;
  private String operation = "append";
  private Supplier<Optional<Replacement>> findReplacement = Optional::empty;

  public TablelogWriteBuilder(TableVersion target, LogicalWriteInfo info) {
    this.target = target;
    this.info = info;
  }

  @Override
  public WriteBuilder truncate() {
    return setReplacement(() -> new Replacement.MatchingFiles(Predicates.alwaysTrue()));
  }

  /**
   * Rows cannot be tested against {@code conjuncts}, so the condition is taken from the statement.
   */
  @Override
  public WriteBuilder overwrite(Predicate[] conjuncts) {
    return setReplacement(
        () -> {
          var statement =
              (OverwriteByExpression)
                  DriverResources.getCurrent().findExecution().orElseThrow().optimizedPlan();
          return Overwrites.replaceRows(
              target,
              new RowCondition(
                  target.getSchema(), HideOverwriteConditions.getCondition(statement)));
        });
  }

  @Override
  public WriteBuilder overwriteDynamicPartitions() {
    return setReplacement(Replacement.WrittenPartitions::new);
  }

  private WriteBuilder setReplacement(Supplier<Replacement> replacement) {
    operation = "overwrite";
    findReplacement = () -> Optional.of(replacement.get());
    return this;
  }

  @Override
  public Write build() {
    return new TablelogWrite(target, info, operation, findReplacement);
  }
}
