package io.tablelog.data.staging;

import static io.tablelog.data.engine.Sql.quoteName;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.Input;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;

/** A temporary table of typed Java rows, which DuckDB spills to disk past its memory limit. */
final class StagingTable {
  private static final String NAME = "tablelog input";

  /** The appender buffers 2,048 rows of any size, outside DuckDB's memory limit. */
  private static final long MAX_BUFFERED_BYTE_COUNT = 16 << 20;

  private final Session session;
  private final List<Field> fields;
  private long rowCount;
  private long bufferedByteCount;

  StagingTable(Session session, Schema schema) {
    this.session = session;
    this.fields = schema.getFields();
    session.executeSql(
        "CREATE TEMP TABLE %s(%s)"
            .formatted(
                quoteName(NAME),
                Sql.joinItems(
                    fields,
                    field -> quoteName(field.name()) + " " + Sql.formatType(field.type()))));
  }

  Input.Columns appendRows(Input.Rows input, boolean allowsOmissions) {
    int threadCount =
        Integer.parseInt(session.queryTexts("SELECT current_setting('threads')").get(0));
    try (DuckDBAppender appender = session.createAppender(NAME)) {
      return input.readRows(threadCount, allowsOmissions, row -> appendRow(appender, row));
    } catch (SQLException e) {
      throw Session.translateError(e);
    }
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns a query for the rows, in the order in which they were appended. */
  String selectRows() {
    return "FROM " + quoteName(NAME);
  }

  private void appendRow(DuckDBAppender appender, @Nullable Object[] row) {
    try {
      appender.beginRow();
      for (int index = 0; index < row.length; index++) {
        appendValue(appender, fields.get(index).type(), row[index]);
        bufferedByteCount += estimateByteCount(row[index]);
      }
      appender.endRow();
      rowCount++;
      if (bufferedByteCount > MAX_BUFFERED_BYTE_COUNT) {
        appender.flush();
        bufferedByteCount = 0;
      }
    } catch (SQLException e) {
      throw Session.translateError(e);
    }
  }

  private static long estimateByteCount(@Nullable Object value) {
    if (value instanceof String text) {
      return Long.BYTES + (long) text.length();
    }
    if (value instanceof byte[] bytes) {
      return Long.BYTES + (long) bytes.length;
    }
    if (value instanceof Map<?, ?> entries) {
      return estimateByteCount(entries.keySet()) + estimateByteCount(entries.values());
    }
    return value instanceof Collection<?> elements
        ? elements.stream().mapToLong(StagingTable::estimateByteCount).sum()
        : Long.BYTES;
  }

  private static void appendValue(DuckDBAppender appender, Type type, @Nullable Object value)
      throws SQLException {
    if (value == null) {
      appender.appendNull();
    } else if (type instanceof PrimitiveType primitive) {
      appendPrimitive(appender, primitive, value);
    } else if (type instanceof DecimalType) {
      appender.append((BigDecimal) value);
    } else if (type instanceof StructType struct) {
      appender.beginStruct();
      for (int index = 0; index < struct.fields().size(); index++) {
        appendValue(appender, struct.fields().get(index).type(), ((List<?>) value).get(index));
      }
      appender.endStruct();
    } else if (type instanceof ListType) {
      appender.append((List<?>) replaceInstants(value));
    } else {
      appender.append((Map<?, ?>) replaceInstants(value));
    }
  }

  private static void appendPrimitive(DuckDBAppender appender, PrimitiveType type, Object value)
      throws SQLException {
    switch (type) {
      case BOOLEAN -> appender.append((boolean) value);
      case INT -> appender.append((int) value);
      case BIGINT -> appender.append((long) value);
      case FLOAT -> appender.append((float) value);
      case DOUBLE -> appender.append((double) value);
      case STRING -> appender.append((String) value);
      case BINARY -> appender.append((byte[]) value);
      case DATE -> appender.append((LocalDate) value);
      case TIMESTAMP -> appender.appendEpochMicros(toEpochMicros((Instant) value));
      case TIMESTAMP_NTZ ->
          appender.appendEpochMicros(
              toEpochMicros(((LocalDateTime) value).toInstant(ZoneOffset.UTC)));
    }
  }

  private static long toEpochMicros(Instant instant) {
    return TimeUnit.SECONDS.toMicros(instant.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(instant.getNano());
  }

  /** Inside a list or a map, the appender takes a timestamp only as an {@code OffsetDateTime}. */
  private static @Nullable Object replaceInstants(@Nullable Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream().map(StagingTable::replaceInstants).toList();
    }
    if (value instanceof Map<?, ?> entries) {
      Map<@Nullable Object, @Nullable Object> replaced = new LinkedHashMap<>();
      entries.forEach((key, entry) -> replaced.put(replaceInstants(key), replaceInstants(entry)));
      return replaced;
    }
    return value instanceof Instant instant ? instant.atOffset(ZoneOffset.UTC) : value;
  }

  /** Frees the rows before the session ends. */
  void dropTable() {
    session.executeSql("DROP TABLE " + quoteName(NAME));
  }
}
