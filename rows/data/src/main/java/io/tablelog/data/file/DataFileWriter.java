package io.tablelog.data.file;

import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.WriteLimits;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.PageChecksums;
import io.tablelog.parquet.format.WriterProfile;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Has DuckDB write query results as data files of one commit, and uploads them. */
public final class DataFileWriter {
  /** Bounds the heap of a reader, which holds a whole page of each column. */
  public static final String PAGE_SIZE_OPTIONS =
      "DATA_PAGE_SIZE_LIMIT 1048576, STRING_DICTIONARY_PAGE_SIZE_LIMIT 1048576";

  private static final String PARTITION_PREFIX = "__tablelog_partition_";
  private static final int UPLOAD_CONCURRENCY = 32;

  private final Session session;
  private final ObjectStore store;
  private final TableDefinition definition;
  private final FileAllocator allocator;

  private record WrittenFile(Path path, long rowCount, Map<?, ?> partitionKeys) {}

  public DataFileWriter(
      Session session, Table table, TableDefinition definition, FileAllocator allocator) {
    this.session = session;
    this.store = table.getObjectStore();
    this.definition = definition;
    this.allocator = allocator;
  }

  /** Writes the rows of {@code query}, which has the table's columns and types. */
  public List<DataFile> writeRows(String query) {
    Path directory = session.createDirectory();
    try {
      List<WrittenFile> written =
          session
              .queryRows(
                  formatCopy(query, directory.resolve("output")),
                  row ->
                      new WrittenFile(
                          Path.of(row.getString("filename")),
                          row.getLong("count"),
                          Objects.requireNonNullElse(
                              (Map<?, ?>) row.getObject("partition_keys"), Map.of())))
              .stream()
              .filter(file -> file.rowCount() > 0)
              .toList();
      return definition.getPartitionSpec().hasTransforms()
          ? splitFiles(written, directory)
          : uploadFiles(written);
    } finally {
      ScratchDirectory.deleteDirectory(directory);
    }
  }

  /** Partitions by copies of the partition columns, so that the originals stay in the files. */
  private String formatCopy(String query, Path output) {
    List<String> columns =
        new ArrayList<>(List.of(Sql.joinNames(definition.getSchema().getFields())));
    List<String> keys = new ArrayList<>();
    PartitionSpec spec =
        definition.getPartitionSpec().hasTransforms()
            ? PartitionSpec.UNPARTITIONED
            : definition.getPartitionSpec();
    for (Field field : spec.listIdentityColumns(definition.getSchema())) {
      columns.add(
          Scalars.exportExpression(quoteName(field.name()), field.type())
              + " AS "
              + PARTITION_PREFIX
              + field.id());
      keys.add(PARTITION_PREFIX + field.id());
    }
    return """
        COPY (SELECT %s FROM (%s)) TO %s (FORMAT parquet, COMPRESSION zstd, RETURN_STATS,
          FIELD_IDS {%s}, FILE_SIZE_BYTES %s, FILENAME_PATTERN '{uuid}', %s,
          WRITE_BLOOM_FILTER false, KV_METADATA {%s: 'true'}%s)
        """
        .formatted(
            String.join(", ", columns),
            query,
            quoteText(output.toString()),
            formatFieldIds(definition.getSchema().getFields()),
            WriterOptions.DEFAULT.targetByteCount(),
            PAGE_SIZE_OPTIONS,
            quoteText(WriterProfile.TABLELOG_PROPERTY),
            keys.isEmpty()
                ? ""
                : ", PARTITION_BY (" + String.join(", ", keys) + "), HIVE_FILE_PATTERN false");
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

  /** DuckDB lacks Iceberg's transforms, so {@link TableWriter} partitions its converted rows. */
  private List<DataFile> splitFiles(List<WrittenFile> written, Path directory) {
    List<DataFile> inputs =
        written.stream()
            .map(
                local ->
                    FileRules.checkWrittenFile(local.path())
                        .describeFile(definition)
                        .setPath(directory.relativize(local.path()).toString())
                        .build())
            .toList();
    try (ObjectStore localStore = new LocalObjectStore(directory);
        TableWriter writer =
            new TableWriter(
                definition,
                store,
                allocator::allocatePath,
                session.getDatabase().getWriterOptions())) {
      writer.shareMemoryLimit();
      Iterator<DataFileReader> readers =
          new TableReader(definition, localStore, session.getDatabase().getFileStores())
              .openFiles(inputs, writer.getColumns());
      while (readers.hasNext()) {
        DataFileReader reader = readers.next();
        for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
          writer.writeBatch(batch);
          WriteLimits.checkPartitionCount(definition, writer.getPartitionCount());
        }
      }
      return writer.finishFiles();
    }
  }

  private List<DataFile> uploadFiles(List<WrittenFile> written) {
    AtomicLong completedCount = new AtomicLong();
    ProgressListener progress = session.getDatabase().getProgress();
    return Transfers.runConcurrently(
        written,
        UPLOAD_CONCURRENCY,
        local -> {
          PageChecksums.addChecksums(local.path());
          DataFile file =
              FileRules.checkWrittenFile(local.path())
                  .describeFile(definition)
                  .setPath(allocator.allocatePath())
                  .setPartition(parsePartition(local))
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
    for (Field field : definition.getPartitionSpec().listIdentityColumns(definition.getSchema())) {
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
