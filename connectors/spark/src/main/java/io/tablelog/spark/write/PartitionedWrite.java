package io.tablelog.spark.write;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.partition.SparkTransforms;
import io.tablelog.spark.session.TableFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.SortDirection;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** A write whose input Spark groups and sorts by partition. */
abstract class PartitionedWrite implements RequiresDistributionAndOrdering {
  private final List<Expression> partitionValues = new ArrayList<>();
  private final List<NamedReference> identityColumns = new ArrayList<>();

  /** Spark resolves transforms in the target's catalog, so they need {@code hasCatalog}. */
  PartitionedWrite(TableDefinition definition, StructType input, boolean hasCatalog) {
    for (PartitionField field : definition.getPartitionSpec().fields()) {
      if (!field.isIdentity() && !hasCatalog) {
        continue;
      }
      Field source = definition.getSchema().getField(field.sourceId());
      Arrays.stream(input.fields())
          .filter(column -> column.name().equalsIgnoreCase(source.name()))
          .findFirst()
          .ifPresent(column -> addField(field, source, column));
    }
  }

  /**
   * A transform cannot group a {@code column} that only the task converts to the type of {@code
   * source}.
   */
  private void addField(PartitionField field, Field source, StructField column) {
    if (field.isIdentity()) {
      identityColumns.add(FieldReference.column(column.name()));
      partitionValues.add(FieldReference.column(column.name()));
    } else if (column.dataType().equals(SparkSchemas.toSparkType(source.type()))) {
      partitionValues.add(SparkTransforms.toTransform(field, column.name()));
    }
  }

  /** Returns whether rows are shuffled by partition, which gives fewer files and adds a stage. */
  abstract boolean shufflesRows();

  @Override
  public final Distribution requiredDistribution() {
    return !partitionValues.isEmpty() && shufflesRows()
        ? Distributions.clustered(partitionValues.toArray(Expression[]::new))
        : Distributions.unspecified();
  }

  @Override
  public boolean distributionStrictlyRequired() {
    return false;
  }

  /** With sorted input a task has one open file, however many identity partitions it writes. */
  @Override
  public final SortOrder[] requiredOrdering() {
    return identityColumns.stream()
        .map(column -> Expressions.sort(column, SortDirection.ASCENDING))
        .toArray(SortOrder[]::new);
  }

  static List<DataFile> collectFiles(TableFiles table, WriterCommitMessage[] messages) {
    CommitMessages.checkUploads(table, messages);
    return Arrays.stream(messages)
        .flatMap(message -> CommitMessages.decodeFiles(message).stream())
        .toList();
  }

  /**
   * Runs {@code writers}, and passes the files of one attempt of each task to {@code committer}.
   */
  record FileBatchWrite(TaskWriterFactory writers, Consumer<List<DataFile>> committer)
      implements BatchWrite {
    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo physicalInfo) {
      return writers;
    }

    @Override
    public boolean useCommitCoordinator() {
      return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
      committer.accept(collectFiles(writers.table(), messages));
    }

    @Override
    public void abort(WriterCommitMessage[] messages) {}
  }
}
