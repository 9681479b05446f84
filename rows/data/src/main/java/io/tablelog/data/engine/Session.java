package io.tablelog.data.engine;

import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.support.ScratchDirectory;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** The connection and the temporary files of one job or query. Not thread-safe. */
public final class Session implements AutoCloseable {
  private static final Pattern INPUT_ERROR =
      Pattern.compile(
          "(Parser|Binder|Catalog|Conversion|Invalid Input|Out of Range|Not implemented) Error: ");

  private final Database database;
  private final DuckDBConnection connection;
  private final Path directory;

  /** Reads the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  Session(Database database, DuckDBConnection connection, Path directory) {
    this.database = database;
    this.connection = connection;
    this.directory = directory;
  }

  public Database getDatabase() {
    return database;
  }

  /** Returns the directory that is deleted when this session closes. */
  public Path getDirectory() {
    return directory;
  }

  /** Creates a directory that is deleted, at the latest, when this session closes. */
  public Path createDirectory() {
    return Database.createDirectory(directory, "");
  }

  /** Gives {@code now()} one value in all later statements, so that pruning agrees with rows. */
  public void freezeClock() {
    // Callers probe types with statements that may fail to bind, which must not end the
    // transaction.
    executeSql(
        "BEGIN TRANSACTION; SET current_transaction_invalidation_policy = 'SYNTACTIC_ERRORS_DO_NOT_INVALIDATE'");
  }

  /** Opens an appender to a temporary table. */
  public DuckDBAppender createAppender(String tableName) throws SQLException {
    return connection.createAppender("temp", "main", tableName);
  }

  public void executeSql(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw translateError(e);
    }
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    } catch (SQLException e) {
      throw translateError(e);
    }
  }

  /** Returns the first column, as text. */
  public List<String> queryTexts(String sql) {
    return queryRows(sql, row -> row.getString(1));
  }

  /** Returns the type name of each column of {@code query}, without running it. */
  public Map<String, String> describeQuery(String query) {
    Map<String, String> types = new LinkedHashMap<>();
    queryRows("DESCRIBE " + query, row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(column -> types.put(column.getKey(), column.getValue()));
    return types;
  }

  /**
   * Returns {@link IllegalArgumentException} for bad SQL or data, else {@link TablelogException}.
   */
  public static RuntimeException translateError(SQLException error) {
    // A message may end with a position in generated SQL, or with a native stack trace.
    String message =
        ValueKeywords.translateMessage(String.valueOf(error.getMessage()))
            .replaceFirst("(?s)\\s*\n(LINE \\d+|Stack Trace):.*", "");
    Matcher matcher = INPUT_ERROR.matcher(message);
    return matcher.lookingAt()
        ? new IllegalArgumentException(message.substring(matcher.end()).strip(), error)
        : new TablelogException(message.strip(), error);
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw translateError(e);
    } finally {
      ScratchDirectory.deleteDirectory(directory);
    }
  }
}
