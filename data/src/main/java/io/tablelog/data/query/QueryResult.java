package io.tablelog.data.query;

import static io.tablelog.data.engine.Sql.quoteText;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a finished query, which spill to disk if they are many. It must be closed.
 *
 * <p>A value is null, an object of a class that {@link Value#toObject} returns, another number, a
 * {@link List}, a {@link Map} for a map or a struct, or text for any other SQL type.
 */
public final class QueryResult implements Iterable<List<@Nullable Object>>, AutoCloseable {
  private static final String TABLE = "\"tablelog result\"";
  private static final int PAGE_ROW_COUNT = 16_384;

  private final Session session;
  private final List<Scan> scans;
  private final List<String> columnNames;
  private final List<Boolean> localTimestampFlags;
  private final long rowCount;

  /** The version of a table that the query reads, and how many of its files pruning left. */
  public record Scan(String tableName, long version, int fileCount) {}

  /**
   * Runs {@code sql} to completion and ends the session's transaction. The driver's streaming
   * results are not used, because they lose the message of an error.
   */
  QueryResult(Session session, String sql, List<Scan> scans) {
    this.session = session;
    this.scans = List.copyOf(scans);
    Map<String, String> types = session.describeQuery("FROM query(" + quoteText(sql) + ")");
    columnNames = List.copyOf(types.keySet());
    localTimestampFlags =
        types.values().stream().map(type -> type.matches("TIMESTAMP(_[MN]?S)?")).toList();
    session.executeSql(
        "CREATE TEMP TABLE %s AS FROM query(%s) AS q(%s)"
            .formatted(TABLE, quoteText(sql), Sql.formatPositionalNames(types.size())));
    session.executeSql("COMMIT");
    rowCount = Long.parseLong(session.queryTexts("SELECT count(*) FROM " + TABLE).get(0));
  }

  /** Returns distinct names: a repeated one has a suffix such as "_1". */
  public List<String> getColumnNames() {
    return columnNames;
  }

  public List<Scan> getScans() {
    return scans;
  }

  /** Reads all rows into memory, and closes this result. */
  public List<List<@Nullable Object>> readAllRows() {
    try (this) {
      return Lists.newArrayList(iterator());
    }
  }

  @Override
  public Iterator<List<@Nullable Object>> iterator() {
    return Iterators.concat(
        Iterators.transform(
            LongStream.iterate(0, start -> start < rowCount, start -> start + PAGE_ROW_COUNT)
                .iterator(),
            start ->
                session
                    .queryRows(
                        "FROM %s WHERE rowid >= %s AND rowid < %s"
                            .formatted(TABLE, start, start + PAGE_ROW_COUNT),
                        this::readRow)
                    .iterator()));
  }

  private List<@Nullable Object> readRow(ResultSet resultSet) throws SQLException {
    List<@Nullable Object> row = new ArrayList<>(columnNames.size());
    for (int column = 1; column <= columnNames.size(); column++) {
      // java.sql.Timestamp would pass through the JVM's time zone.
      row.add(
          localTimestampFlags.get(column - 1)
              ? resultSet.getObject(column, LocalDateTime.class)
              : convertValue(resultSet.getObject(column)));
    }
    return row;
  }

  private static @Nullable Object convertValue(@Nullable Object value) throws SQLException {
    if (value == null
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof LocalDate
        || value instanceof LocalDateTime) {
      return value;
    }
    if (value instanceof OffsetDateTime timestamp) {
      return timestamp.toInstant();
    }
    if (value instanceof Timestamp timestamp) {
      return timestamp.toLocalDateTime();
    }
    if (value instanceof Blob blob) {
      return blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length());
    }
    if (value instanceof Array array) {
      List<@Nullable Object> elements = new ArrayList<>();
      for (Object element : (Object[]) array.getArray()) {
        elements.add(convertValue(element));
      }
      return elements;
    }
    if ((value instanceof DuckDBStruct struct ? struct.getMap() : value) instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        entries.put(convertValue(entry.getKey()), convertValue(entry.getValue()));
      }
      return entries;
    }
    return value.toString();
  }

  @Override
  public void close() {
    session.close();
  }
}
