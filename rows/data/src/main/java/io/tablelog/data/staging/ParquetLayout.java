package io.tablelog.data.staging;

import static io.tablelog.data.engine.Sql.quoteName;

import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import io.tablelog.data.input.FieldIndex;
import io.tablelog.data.input.Input;
import io.tablelog.data.input.MemberUsage;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetFooter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns of a Parquet input file. Files with equal layouts share one scan. */
record ParquetLayout(Schema schema, Map<Field, Column> columns, boolean allowsOmissions) {
  static final String ROW_NUMBER = "__tablelog_row";

  record Column(String expression, ValueType type) {}

  /** Checks the file, and matches its columns with those of {@code schema}. */
  static ParquetLayout describeFile(
      Session session, Schema schema, Path path, boolean allowsOmissions) {
    // The footer's reader names a file that is not Parquet more clearly than DuckDB does.
    ParquetFooter footer = ParquetFooter.readFile(path);
    try {
      FileRules.checkInputFile(footer, FileRanges.ofFile(path));
      Set<Integer> misleadingIndexes = footer.findColumnsWithMisleadingBounds();
      Map<String, String> types = session.describeQuery(formatScan(List.of(path)));
      FieldIndex fields = new FieldIndex(schema.getFields());
      int[] indexes = fields.getIndexes(types.keySet());
      fields.requireColumns(indexes, allowsOmissions);
      Map<Field, Column> columns = new HashMap<>();
      for (String type : types.values()) {
        int position = columns.size();
        ValueType valueType = ValueType.parseName(session, type);
        columns.put(
            schema.getFields().get(indexes[position]),
            new Column(
                Sql.formatParquetColumn(
                    position, valueType.name().equals(ValueType.STRUCT), misleadingIndexes),
                valueType));
      }
      ParquetLayout layout = new ParquetLayout(schema, columns, allowsOmissions);
      // This refuses an unknown member of a struct while the file's name is at hand.
      var unused = layout.selectRows(List.of(path), false);
      return layout;
    } catch (IllegalArgumentException | TablelogException e) {
      throw describeFailure(path, e);
    }
  }

  /** Checks the file, and returns a query with the file's own columns and types. */
  static String selectStoredColumns(Path path) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    try {
      FileRules.checkInputFile(footer, FileRanges.ofFile(path));
      FileRules.checkInt96Values(footer, FileRanges.ofFile(path));
    } catch (IllegalArgumentException e) {
      throw describeFailure(path, e);
    }
    return "FROM read_parquet(%s, hive_partitioning = false)"
        .formatted(Sql.formatPaths(List.of(path)));
  }

  Input.Columns describeColumns() {
    MemberUsage members = new MemberUsage();
    columns.forEach((field, column) -> recordMembers(field, column.type(), members));
    return new Input.Columns(columns.keySet()).withMembers(members);
  }

  private static void recordMembers(Field field, ValueType source, MemberUsage members) {
    if (field.type() instanceof StructType struct && source.name().equals(ValueType.STRUCT)) {
      int[] indexes = new FieldIndex(struct.fields()).getIndexes(source.children().keySet());
      members.recordStruct(struct, indexes);
      int position = 0;
      for (ValueType child : source.children().values()) {
        recordMembers(struct.fields().get(indexes[position++]), child, members);
      }
    }
  }

  /**
   * Returns a query with the table's columns and types, which fails on a value that does not fit.
   */
  String selectRows(List<Path> paths) {
    return selectRows(paths, false);
  }

  private String selectRows(List<Path> paths, boolean numbered) {
    ValueConverter converter =
        new ValueConverter(
            numbered ? "'row ' || (" + ROW_NUMBER + ")" : "'row ?'", "", allowsOmissions);
    String rows =
        "%s AS f(%s)".formatted(formatScan(paths), Sql.formatPositionalNames(columns.size()));
    return "SELECT %s FROM (SELECT *%s %s)"
        .formatted(
            Sql.joinItems(
                schema.getFields(),
                field -> convertColumn(converter, field) + " AS " + quoteName(field.name())),
            numbered ? ", row_number() OVER () AS " + ROW_NUMBER : "",
            rows);
  }

  /**
   * Throws with the number of the first invalid row. Numbering is serial, so other scans omit it.
   */
  void checkRows(Session session, Path path) {
    try {
      session.queryTexts(
          "SELECT max(hash(%s)) FROM (%s)"
              .formatted(Sql.joinNames(schema.getFields()), selectRows(List.of(path), true)));
    } catch (IllegalArgumentException | TablelogException e) {
      throw describeFailure(path, e);
    }
  }

  private String convertColumn(ValueConverter converter, Field field) {
    Column column = columns.get(field);
    return column == null
        ? Sql.formatNull(field.type())
        : converter.convertField(column.expression(), column.type(), field, field.name());
  }

  private static String formatScan(List<Path> paths) {
    return "FROM read_parquet(%s, hive_partitioning = false, int96_as = 'struct')"
        .formatted(Sql.formatPaths(paths));
  }

  private static RuntimeException describeFailure(Path path, RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.startsWith("Out of Memory Error")
        ? failure
        : new IllegalArgumentException(path + ": " + message, failure);
  }
}
