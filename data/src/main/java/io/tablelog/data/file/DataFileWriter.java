package io.tablelog.data.file;

import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes query results as data files of one commit, and uploads them. */
public final class DataFileWriter {
  /** The column by which {@link #writeGroups} separates rows. */
  public static final String GROUP_NUMBER = "__tablelog_group";

  private static final String PARTITION_PREFIX = "__tablelog_partition_";
  private static final int UPLOAD_CONCURRENCY = 32;

  private final Session session;
  private final ObjectStore store;
  private final TableDefinition definition;
  private final FileAllocator allocator;
  private final long targetByteCount;
  private final List<String> sortColumns;

  private record WrittenFile(Path path, long rowCount, Map<?, ?> partitionKeys) {}

  /** Creates a writer of unsorted files of the default size. */
  public DataFileWriter(
      Session session, Table table, TableDefinition definition, FileAllocator allocator) {
    this(session, table, definition, allocator, CompactionOptions.DEFAULT);
  }

  /** Creates a writer with the file size and the sort order of {@code options}. */
  public DataFileWriter(
      Session session,
      Table table,
      TableDefinition definition,
      FileAllocator allocator,
      CompactionOptions options) {
    this.session = session;
    this.store = table.getObjectStore();
    this.definition = definition;
    this.allocator = allocator;
    this.targetByteCount = options.targetByteCount();
    this.sortColumns = options.sortColumns();
  }

  /** Writes the rows of {@code query}, which has the table's columns and types. */
  public List<DataFile> writeRows(String query) {
    return writeFiles(query, false, null).getOrDefault(0, List.of());
  }

  /**
   * Writes rows that all belong to {@code partition}. This streams, whereas partitioning buffers.
   */
  public List<DataFile> writePartition(String query, Partition partition) {
    return writeFiles(query, false, partition).getOrDefault(0, List.of());
  }

  /**
   * Writes rows with different values of the extra column {@link #GROUP_NUMBER} to different files.
   */
  public Map<Integer, List<DataFile>> writeGroups(String query) {
    return writeFiles(query, true, null);
  }

  private Map<Integer, List<DataFile>> writeFiles(
      String query, boolean grouped, @Nullable Partition partition) {
    List<Field> partitionFields = partition == null ? definition.getPartitionFields() : List.of();
    Path directory = session.createDirectory();
    try {
      List<WrittenFile> written =
          session
              .queryRows(
                  formatCopy(query, grouped, partitionFields, directory.resolve("output")),
                  row ->
                      new WrittenFile(
                          Path.of(row.getString("filename")),
                          row.getLong("count"),
                          Objects.requireNonNullElse(
                              (Map<?, ?>) row.getObject("partition_keys"), Map.of())))
              .stream()
              .filter(file -> file.rowCount() > 0)
              .toList();
      List<DataFile> files = uploadFiles(written, partition);
      Map<Integer, List<DataFile>> filesByGroup = new HashMap<>();
      for (int index = 0; index < files.size(); index++) {
        int group =
            grouped
                ? Integer.parseInt(
                    (String) requireNonNull(written.get(index).partitionKeys().get(GROUP_NUMBER)))
                : 0;
        filesByGroup.computeIfAbsent(group, unused -> new ArrayList<>()).add(files.get(index));
      }
      return filesByGroup;
    } finally {
      Database.deleteDirectory(directory);
    }
  }

  /** Partitions by copies of the partition columns, so that the originals stay in the files. */
  private String formatCopy(
      String query, boolean grouped, List<Field> partitionFields, Path output) {
    List<String> columns =
        new ArrayList<>(List.of(Sql.joinNames(definition.getSchema().getFields())));
    List<String> keys = new ArrayList<>();
    if (grouped) {
      columns.add(GROUP_NUMBER);
      keys.add(GROUP_NUMBER);
    }
    for (Field field : partitionFields) {
      columns.add(
          Scalars.exportExpression(quoteName(field.name()), field.type())
              + " AS "
              + PARTITION_PREFIX
              + field.id());
      keys.add(PARTITION_PREFIX + field.id());
    }
    return """
        COPY (SELECT %s FROM (%s)) TO %s (FORMAT parquet, COMPRESSION zstd, RETURN_STATS,
          FIELD_IDS {%s}, FILE_SIZE_BYTES %s, FILENAME_PATTERN '{uuid}'%s%s)
        """
        .formatted(
            String.join(", ", columns),
            query,
            quoteText(output.toString()),
            formatFieldIds(definition.getSchema().getFields()),
            targetByteCount,
            keys.isEmpty()
                ? ""
                : ", PARTITION_BY (" + String.join(", ", keys) + "), HIVE_FILE_PATTERN false",
            sortColumns.isEmpty()
                ? ""
                : ", ORDER_BY (" + Sql.joinItems(sortColumns, Sql::quoteName) + ")");
  }

  public static String formatFieldIds(List<Field> fields) {
    return Sql.joinItems(
        fields,
        field ->
            quoteName(field.name())
                + ": "
                + (field.type().isNested()
                    ? "{__duckdb_field_id: "
                        + field.id()
                        + ", "
                        + formatFieldIds(field.type().getChildren())
                        + "}"
                    : Integer.toString(field.id())));
  }

  private List<DataFile> uploadFiles(List<WrittenFile> written, @Nullable Partition partition) {
    AtomicLong completedCount = new AtomicLong();
    ProgressListener progress = session.getDatabase().getProgress();
    return Transfers.runConcurrently(
        written,
        UPLOAD_CONCURRENCY,
        local -> {
          DataFile file =
              FileRules.checkWrittenFile(local.path())
                  .describeFile(definition)
                  .setPath(allocator.allocatePath())
                  .setPartition(partition == null ? parsePartition(local) : partition)
                  .build();
          return store
              .uploadFile(file.getPath(), local.path())
              .thenRun(
                  () ->
                      progress.reportProgress(
                          "Uploading files", completedCount.incrementAndGet(), written.size()))
              .thenApply(unused -> file);
        });
  }

  private Partition parsePartition(WrittenFile file) {
    Partition partition = Partition.EMPTY;
    for (Field field : definition.getPartitionFields()) {
      String text = (String) file.partitionKeys().get(PARTITION_PREFIX + field.id());
      partition =
          partition.appendValue(
              field.id(),
              text == null
                  ? null
                  : Value.of(field.type(), Scalars.parseExported(text, field.type())));
    }
    return partition;
  }
}
