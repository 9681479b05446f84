package io.tablelog.spark.metadata;

import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.RowCounts;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.CollectionConverters;

/** The columns and rows of each metadata table. */
public enum MetadataKind {
  HISTORY(
      "version BIGINT, timestamp TIMESTAMP, kind STRING, operation STRING, principal STRING, batches ARRAY<STRUCT<writer_id: STRING, batch_number: BIGINT>>, added_file_count BIGINT, removed_file_count BIGINT, inserted_row_count BIGINT, updated_row_count BIGINT, deleted_row_count BIGINT, ignored_row_count BIGINT"),
  FILES(
      "path STRING, partition MAP<STRING, STRING>, row_count BIGINT, deleted_row_count BIGINT, byte_count BIGINT"),
  PARTITIONS(
      "partition MAP<STRING, STRING>, file_count BIGINT, row_count BIGINT, deleted_row_count BIGINT, byte_count BIGINT");

  private final String columns;

  private record Totals(long fileCount, long rowCount, long deletedRowCount, long byteCount) {
    Totals addTotals(Totals other) {
      return new Totals(
          fileCount + other.fileCount,
          rowCount + other.rowCount,
          deletedRowCount + other.deletedRowCount,
          byteCount + other.byteCount);
    }
  }

  MetadataKind(String columns) {
    this.columns = columns;
  }

  public static Optional<MetadataKind> findKind(String name) {
    return Arrays.stream(values()).filter(kind -> kind.name().equalsIgnoreCase(name)).findFirst();
  }

  StructType getSchema() {
    return StructType.fromDDL(columns);
  }

  /** Only the history is limited to the inclusive range of versions. */
  Stream<Row> streamRows(TableVersion source, long firstVersion, long lastVersion) {
    return switch (this) {
      case HISTORY ->
          Streams.stream(source.table().readFullHistory(firstVersion - 1, lastVersion))
              .map(MetadataKind::describeCommit);
      case FILES ->
          streamFiles(source)
              .map(
                  file ->
                      RowFactory.create(
                          source.table().getPhysicalLocation(file),
                          formatPartition(source, file.getPartition()),
                          file.getLiveRowCount(),
                          file.getDeletedRowCount(),
                          file.getByteCount()));
      case PARTITIONS -> describePartitions(source);
    };
  }

  private static Row describeCommit(HistoryEntry entry) {
    String kind = entry.kind().name().toLowerCase(Locale.ROOT);
    Stream<BatchId> batches =
        entry.members().isEmpty()
            ? Stream.of(entry.batch())
            : entry.members().stream().map(HistoryEntry.Member::batch);
    List<Row> namedBatches =
        batches
            .filter(batch -> !batch.isGenerated())
            .map(batch -> RowFactory.create(batch.writerId(), batch.batchNumber()))
            .toList();
    Optional<RowCounts> counts = entry.rowCounts();
    return RowFactory.create(
        entry.version(),
        entry.timestamp(),
        kind,
        entry.operation().isEmpty() ? kind : entry.operation(),
        entry.principal().isEmpty() ? null : entry.principal(),
        namedBatches,
        entry.added().fileCount(),
        entry.removed().fileCount(),
        counts.map(RowCounts::insertedRowCount).orElse(null),
        counts.map(RowCounts::updatedRowCount).orElse(null),
        counts.map(RowCounts::deletedRowCount).orElse(null),
        counts.map(RowCounts::ignoredRowCount).orElse(null));
  }

  private static Stream<Row> describePartitions(TableVersion source) {
    Map<Partition, Totals> totalsByPartition = new TreeMap<>();
    streamFiles(source)
        .forEach(
            file ->
                totalsByPartition.merge(
                    file.getPartition(),
                    new Totals(
                        1, file.getLiveRowCount(), file.getDeletedRowCount(), file.getByteCount()),
                    Totals::addTotals));
    return totalsByPartition.entrySet().stream()
        .map(
            entry ->
                RowFactory.create(
                    formatPartition(source, entry.getKey()),
                    entry.getValue().fileCount(),
                    entry.getValue().rowCount(),
                    entry.getValue().deletedRowCount(),
                    entry.getValue().byteCount()));
  }

  /** Omits the files of delete markers, which hold no row. */
  private static Stream<DataFile> streamFiles(TableVersion source) {
    return Streams.stream(source.snapshot().iterateFiles(Predicates.alwaysTrue()))
        .filter(file -> !MarkerFiles.isMarkerFile(file));
  }

  private static Object formatPartition(TableVersion source, Partition partition) {
    return CollectionConverters.asScala(partition.formatValues(source.getSchema()));
  }
}
