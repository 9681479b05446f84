package io.tablelog.spark.write;

import io.tablelog.spark.session.TableVersion;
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
  private final boolean hasCatalog;
  private final AppendRerun rerun;
  private boolean overwrites;

  /** {@code hasCatalog} is false for DataStreamWriter.start, whose plan names no catalog. */
  public TablelogWriteBuilder(
      TableVersion target, LogicalWriteInfo info, boolean hasCatalog, AppendRerun rerun) {
    this.target = target;
    this.info = info;
    this.rerun = rerun;
    this.hasCatalog = hasCatalog;
  }

  @Override
  public WriteBuilder truncate() {
    overwrites = true;
    return this;
  }

  /**
   * Rows cannot be tested against {@code conjuncts}, so the condition is taken from the statement.
   */
  @Override
  public WriteBuilder overwrite(Predicate[] conjuncts) {
    overwrites = true;
    return this;
  }

  @Override
  public WriteBuilder overwriteDynamicPartitions() {
    overwrites = true;
    return this;
  }

  @Override
  public Write build() {
    return new TablelogWrite(target, info, overwrites, hasCatalog, rerun);
  }
}
