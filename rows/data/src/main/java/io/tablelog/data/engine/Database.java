package io.tablelog.data.engine;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An in-memory DuckDB instance that spills to its own temporary directory. Thread-safe. */
public final class Database implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Database.class);

  private final ScratchDirectory scratch;
  private final Path directory;
  private final Properties properties = new Properties();
  private final FileStores fileStores;
  private final ProgressListener progress;
  private final boolean fileAccessAllowed;
  private @Nullable DuckDBConnection rootConnection;
  private boolean closed;

  /**
   * Creates a database that starts on first use with {@code settings}. It owns {@code fileStores}.
   */
  public Database(
      Path temporaryDirectory,
      Map<String, String> settings,
      FileStores fileStores,
      ProgressListener progress,
      boolean fileAccessAllowed) {
    this.scratch = new ScratchDirectory(temporaryDirectory);
    this.directory = scratch.getPath();
    this.fileStores = fileStores;
    this.progress = progress;
    this.fileAccessAllowed = fileAccessAllowed;
    // DuckDB's own default ignores the process's CPU affinity.
    properties.setProperty("threads", Integer.toString(Runtime.getRuntime().availableProcessors()));
    properties.putAll(settings);
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("autoload_known_extensions", "false");

    // DuckDB 2.0.0 can deadlock when a failing COPY aborts an asynchronous write, and all of its
    // I/O is local. See journal/decisions/row-engine.md.
    properties.setProperty("async_threads", "0");
    // An input file may be replaced between two jobs within its timestamp's resolution.
    properties.setProperty("enable_external_file_cache", "false");
  }

  /** Opens a connection with its own temporary tables and files. */
  public Session openSession() {
    try {
      return new Session(this, openConnection(), createDirectory(directory, "job-"));
    } catch (SQLException e) {
      throw Session.translateError(e);
    }
  }

  private synchronized DuckDBConnection openConnection() throws SQLException {
    checkState(!closed, "The engine is closed");
    if (rootConnection != null) {
      try {
        return configureConnection(rootConnection.duplicate());
      } catch (SQLException e) {
        // An internal error, which a malformed input file can cause, disables the whole instance.
        LOG.warn("Restarting DuckDB: {}", e.getMessage());
        rootConnection.close();
      }
    }
    properties.setProperty("temp_directory", createDirectory(directory, "spill-").toString());
    rootConnection = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", properties);
    TextFunction.registerFunction(rootConnection);
    DecimalDivision.registerFunction(rootConnection);
    ValueKeywords.shadowFunctions(rootConnection);
    DateTruncation.shadowFunctions(rootConnection);
    return configureConnection(rootConnection.duplicate());
  }

  private static DuckDBConnection configureConnection(DuckDBConnection connection)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'; SET Calendar = 'gregorian'");
      // The conversion to a geometry and back changes the bytes of a binary column.
      statement.execute("SET enable_geoparquet_conversion = false");
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns whether a user's SQL may read local files. */
  public boolean isFileAccessAllowed() {
    return fileAccessAllowed;
  }

  /** Returns the limit on the threads of one job, without starting DuckDB. */
  public int getThreadCount() {
    return Integer.parseInt(properties.getProperty("threads"));
  }

  /** Returns the options of a writer that spills to this database's temporary directory. */
  public synchronized WriterOptions getWriterOptions() {
    checkState(!closed, "The engine is closed");
    return WriterOptions.DEFAULT.withTemporaryDirectory(directory);
  }

  public FileStores getFileStores() {
    return fileStores;
  }

  public ProgressListener getProgress() {
    return progress;
  }

  static Path createDirectory(Path parent, String prefix) {
    try {
      return Files.createTempDirectory(Files.createDirectories(parent), prefix).toAbsolutePath();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create a directory in " + parent + ": " + e, e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      if (rootConnection != null) {
        rootConnection.close();
      }
    } catch (SQLException e) {
      throw Session.translateError(e);
    } finally {
      fileStores.close();
      scratch.close();
    }
  }
}
