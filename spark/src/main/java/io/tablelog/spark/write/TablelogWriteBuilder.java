package io.tablelog.spark.write;

import io.tablelog.spark.convert.SparkPredicates;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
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
  private Optional<Replacement> replacement = Optional.empty();

  public TablelogWriteBuilder(TableVersion target, LogicalWriteInfo info) {
    this.target = target;
    this.info = info;
  }

  @Override
  public boolean canOverwrite(Predicate[] conjuncts) {
    return SparkPredicates.convertExactly(target.getSchema(), conjuncts).isPresent();
  }

  @Override
  public WriteBuilder overwrite(Predicate[] conjuncts) {
    replacement =
        Optional.of(
            new Replacement.MatchingFiles(
                SparkPredicates.convertExactly(target.getSchema(), conjuncts).orElseThrow()));
    return this;
  }

  @Override
  public WriteBuilder overwriteDynamicPartitions() {
    replacement = Optional.of(new Replacement.WrittenPartitions());
    return this;
  }

  @Override
  public Write build() {
    return new TablelogWrite(
        target, info, replacement.isPresent() ? "overwrite" : "append", () -> replacement);
  }
}
