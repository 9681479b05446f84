package io.tablelog.promisecheck.workload;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Writes and reads data files with a DuckDB of its own, as a user of the file-level API would. */
final class ParquetFiles implements AutoCloseable {
  private final Connection connection;
  private final ObjectStore store;
  private final Path directory;

  ParquetFiles(ObjectStore store, Path directory) throws SQLException {
    this.store = store;
    this.directory = directory;
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "threads",
            "1",
            "autoinstall_known_extensions",
            "false",
            "autoload_known_extensions",
            "false"));
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
  }

  /** Uploads {@code rows}, which are of one partition, as a file without statistics. */
  DataFile writeFile(FileAllocator allocator, List<Row> rows) throws IOException, SQLException {
    Path localFile = createLocalPath();
    try {
      copyRows(rows, localFile);
      String path = allocator.allocatePath();
      awaitTransfer(store.uploadFile(path, localFile));
      return DataFile.builder()
          .setPath(path)
          .setByteCount(Files.size(localFile))
          .setRowCount(rows.size())
          .addPartitionValue(1, Value.ofLong(rows.get(0).partition()))
          .build();
    } finally {
      Files.deleteIfExists(localFile);
    }
  }

  List<Row> readFiles(List<DataFile> files) throws IOException, SQLException {
    List<Path> localFiles = new ArrayList<>();
    List<CompletableFuture<Void>> downloads = new ArrayList<>();
    try {
      for (DataFile file : files) {
        Path localFile = createLocalPath();
        localFiles.add(localFile);
        downloads.add(store.downloadFile(file.getPhysicalPath(), localFile));
      }
      awaitTransfer(CompletableFuture.allOf(downloads.toArray(CompletableFuture<?>[]::new)));
      List<RoaringBitmap> deletedPositions =
          awaitTransfer(new DeletionVectorReader(store).readVectors(files));
      return files.isEmpty() ? List.of() : selectRows(localFiles, deletedPositions);
    } finally {
      for (Path localFile : localFiles) {
        Files.deleteIfExists(localFile);
      }
    }
  }

  private synchronized void copyRows(List<Row> rows, Path target) throws SQLException {
    String values =
        rows.stream()
            .map(
                row ->
                    "(%s::int, %s::bigint, %s::bigint)"
                        .formatted(row.partition(), row.id(), row.value()))
            .collect(Collectors.joining(", "));
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (FROM (VALUES %s) AS input(part, id, val)) TO %s
          (FORMAT parquet, COMPRESSION zstd, FIELD_IDS {part: 1, id: 2, val: 3})
          """
              .formatted(values, quotePath(target)));
    }
  }

  private synchronized List<Row> selectRows(
      List<Path> localFiles, List<RoaringBitmap> deletedPositions) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT part, id, val, file_index, file_row_number FROM read_parquet(%s)"
                    .formatted(localFiles.stream().map(ParquetFiles::quotePath).toList()))) {
      while (result.next()) {
        if (!deletedPositions.get(result.getInt(4)).contains(result.getInt(5))) {
          rows.add(new Row(result.getInt(1), result.getLong(2), result.getLong(3)));
        }
      }
    }
    return rows;
  }

  private Path createLocalPath() {
    return directory.resolve(UUID.randomUUID() + ".parquet");
  }

  private static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }

  private static <T> T awaitTransfer(CompletableFuture<T> transfer) {
    try {
      return transfer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StorageException cause ? cause : e;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
