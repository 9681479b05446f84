package io.tablelog.spark.parquet;

import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.FileRules;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.mapred.FileSplit;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.filter2.compat.FilterCompat;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.filter2.predicate.FilterPredicate;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.sql.catalyst.util.RebaseDateTime;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFilters;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.internal.LegacyBehaviorPolicy;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/** Runs Spark's vectorized Parquet reader on a stream, with no Hadoop file system for the store. */
public final class VectorizedFileReader {
  // The reader requires a Hadoop path, but never opens it when it is given a stream and a footer.
  private static final org.apache.hadoop.fs.Path UNOPENED_PATH =
      new org.apache.hadoop.fs.Path("file:///tablelog-data-file");

  private VectorizedFileReader() {}

  /**
   * What to read from each file.
   *
   * @param importDefinition resolves the names in files without field ids. It is at least as new as
   *     every file.
   * @param columns under their names in {@code definition}
   * @param filters row groups and pages that match none of their rows may be skipped
   */
  public record Request(
      TableDefinition definition,
      TableDefinition importDefinition,
      StructType columns,
      List<Filter> filters,
      int batchRowCount)
      implements Serializable {}

  /**
   * Returns a reader of batches of the rows of a split. Adjacent byte ranges have adjacent rows.
   */
  public static SelectionRecordReader openReader(
      Request request, DataFile file, SeekableInputStream stream, long offset, long length)
      throws IOException, InterruptedException {
    Configuration configuration = ParquetConfigurations.createConfiguration();
    HadoopInputFile inputFile =
        HadoopInputFile.fromStatus(
            new FileStatus(file.getByteCount(), false, 1, 0, 0, UNOPENED_PATH), configuration);
    ParquetMetadata footer =
        ParquetFileReader.readFooter(
            inputFile, HadoopReadOptions.builder(configuration).build(), stream);
    MessageType fileSchema = footer.getFileMetaData().getSchema();
    FileRules.checkFieldIds(
        file, fileSchema.getFields().stream().anyMatch(column -> column.getId() != null));
    FileProjection projection =
        new FileProjection(
            request.definition(),
            request.importDefinition(),
            fileSchema,
            file.hasFieldIds(),
            configuration);
    if (file.hasLineage() && ExternalStores.isAbsolute(file.getPhysicalPath())) {
      projection.ignoreStoredRowIds();
    }
    configuration.setBoolean(SQLConf.CASE_SENSITIVE().key(), projection.isCaseSensitive());
    configuration.set(ParquetInputFormat.READ_SUPPORT_CLASS, ParquetReadSupport.class.getName());
    configuration.set(
        ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA(),
        projection.renameColumns(request.columns()).json());

    SelectionRecordReader reader = new SelectionRecordReader(request.batchRowCount());
    reader.initialize(
        new FileSplit(UNOPENED_PATH, 0, file.getByteCount(), new String[0]),
        new TaskAttemptContextImpl(configuration, new TaskAttemptID()),
        Option.apply(inputFile),
        Option.apply(stream),
        Option.apply(new ParquetMetadata(footer.getFileMetaData(), List.of())));

    var intervals =
        RowSelection.findIntervals(footer.getBlocks(), file.getByteCount(), offset, length);
    FilterCompat.Filter filter =
        convertFilters(request, fileSchema, projection)
            .map(FilterCompat::get)
            .orElse(FilterCompat.NOOP);
    ParquetFileReader pages =
        new ParquetFileReader(
            inputFile,
            new ParquetMetadata(
                footer.getFileMetaData(),
                footer.getBlocks().stream().filter(intervals::containsKey).toList()),
            HadoopReadOptions.builder(configuration).withRecordFilter(filter).build(),
            stream);
    reader.setSelection(new RowSelection(pages, reader.getRequestedSchema(), filter, intervals));
    reader.enableReturningBatches();
    return reader;
  }

  private static Optional<FilterPredicate> convertFilters(
      Request request, MessageType fileSchema, FileProjection projection) {
    ParquetFilters converter =
        new ParquetFilters(
            fileSchema,
            true,
            true,
            true,
            true,
            10,
            true,
            new RebaseDateTime.RebaseSpec(LegacyBehaviorPolicy.CORRECTED(), Option.empty()));
    Schema schema = request.definition().getSchema();
    return request.filters().stream()
        .filter(
            filter ->
                Arrays.stream(filter.v2references())
                    .allMatch(
                        path -> canFilterColumn(schema.getField(path[0]), fileSchema, projection)))
        .map(converter::createFilter)
        .filter(Option::isDefined)
        .map(Option::get)
        .reduce(FilterApi::and);
  }

  /**
   * Parquet filters match columns by name, ignore NaN, and convert literals to the stored type
   * without a range check. So they are safe only on columns that the file stores as the table has
   * them.
   */
  private static boolean canFilterColumn(
      Field field, MessageType fileSchema, FileProjection projection) {
    if (!projection.findColumnName(field).equals(Optional.of(field.name()))) {
      return false;
    }
    var stored = fileSchema.getType(field.name()).asPrimitiveType();
    LogicalTypeAnnotation annotation = stored.getLogicalTypeAnnotation();
    if (field.type() instanceof DecimalType decimal) {
      return LogicalTypeAnnotation.decimalType(decimal.scale(), decimal.precision())
          .equals(annotation);
    }
    PrimitiveTypeName physicalType = stored.getPrimitiveTypeName();
    BiPredicate<PrimitiveTypeName, LogicalTypeAnnotation> isStoredAs =
        (expectedType, expectedAnnotation) ->
            physicalType == expectedType
                && (annotation == null || annotation.equals(expectedAnnotation));
    return switch ((PrimitiveType) field.type()) {
      case FLOAT, DOUBLE -> false;
      case BOOLEAN -> true;
      case BINARY -> physicalType == PrimitiveTypeName.BINARY && annotation == null;
      case STRING -> isStoredAs.test(PrimitiveTypeName.BINARY, LogicalTypeAnnotation.stringType());
      case INT -> isStoredAs.test(PrimitiveTypeName.INT32, LogicalTypeAnnotation.intType(32, true));
      case BIGINT ->
          isStoredAs.test(PrimitiveTypeName.INT64, LogicalTypeAnnotation.intType(64, true));
      case DATE -> isStoredAs.test(PrimitiveTypeName.INT32, LogicalTypeAnnotation.dateType());
      case TIMESTAMP, TIMESTAMP_NTZ ->
          isStoredAs.test(
              PrimitiveTypeName.INT64,
              LogicalTypeAnnotation.timestampType(
                  field.type() == PrimitiveType.TIMESTAMP, LogicalTypeAnnotation.TimeUnit.MICROS));
    };
  }
}
