package io.tablelog.data.query;

import static io.tablelog.data.engine.Sql.quoteText;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a finished query, which spill to disk if they are many. It must be closed.
 *
 * <p>A value is null, an object of a class that {@link Value#toObject} returns, another number, a
 * {@link List}, a {@link Map} for a map or a struct, or text for any other SQL type. An infinite
 * date or timestamp is the text "infinity" or "-infinity".
 */
public final class QueryResult implements Iterable<List<@Nullable Object>>, AutoCloseable {
  private static final String TABLE = "\"tablelog result\"";
  private static final int PAGE_ROW_COUNT = 16_384;

  private final Session session;
  private final List<Scan> scans;
  private final List<String> columnNames;
  private final List<ResultColumn> columns;
  private final long rowCount;

  /** The version of a table that the query reads, and how many of its files pruning left. */
  public record Scan(String tableName, long version, int fileCount) {}

  /**
   * Runs {@code sql} to completion and ends the session's transaction. The driver's streaming
   * results are not used, because they lose the message of an error.
   *
   * @param types the type of each column of {@code sql}
   */
  QueryResult(Session session, String sql, Map<String, String> types, List<Scan> scans) {
    this.session = session;
    this.scans = List.copyOf(scans);
    columnNames = List.copyOf(types.keySet());
    columns = types.values().stream().map(type -> new ResultColumn(session, type)).toList();
    String expressions =
        Sql.joinItems(
            IntStream.range(0, columns.size()).boxed().toList(),
            index -> columns.get(index).exportColumn("c" + index));
    session.executeSql(
        "CREATE TEMP TABLE %1$s(%2$s) AS SELECT %3$s FROM query(%4$s) AS q(%2$s)"
            .formatted(
                TABLE, Sql.formatPositionalNames(types.size()), expressions, quoteText(sql)));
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
      row.add(columns.get(column - 1).convertValue(resultSet.getObject(column)));
    }
    return row;
  }

  @Override
  public void close() {
    session.close();
  }
}
