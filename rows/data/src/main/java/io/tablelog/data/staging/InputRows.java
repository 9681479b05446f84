package io.tablelog.data.staging;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.Input;
import io.tablelog.data.input.MemberUsage;
import io.tablelog.data.input.PartitionDirectories;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.input.SourceInputs;
import io.tablelog.data.input.WriteLimits;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The rows of a {@link RowSource} as a query with a table's columns and types. */
public final class InputRows {
  private final Session session;
  private final Schema schema;
  private final boolean allowsOmissions;
  private final StagingTable staged;
  private final List<Part> parts = new ArrayList<>();
  private final Map<ParquetLayout, List<Path>> parquetPaths = new LinkedHashMap<>();
  private Optional<String> insertRefusal = Optional.empty();

  private record Part(String name, Input.Columns columns, String query) {}

  /**
   * Reads the text files and Java rows of {@code source}, and the footers of its Parquet files.
   *
   * @throws IllegalArgumentException if the input is invalid or exceeds a limit
   */
  public InputRows(Session session, TableDefinition definition, RowSource source) {
    this(session, definition, source, /* allowsOmissions= */ false);
  }

  /**
   * With {@code allowsOmissions}, a column or member that is not nullable is null if it is absent.
   */
  public InputRows(
      Session session, TableDefinition definition, RowSource source, boolean allowsOmissions) {
    this.allowsOmissions = allowsOmissions;
    this.schema = definition.getSchema();
    WriteLimits.checkFieldCount(schema);
    this.session = session;
    this.staged = new StagingTable(session, schema);
    for (Input input : SourceInputs.openInputs(source, schema)) {
      Part part =
          input instanceof Input.Rows rows
              ? stageRows(rows)
              : addParquet(((Input.Parquet) input).path());
      if (!allowsOmissions) {
        PartitionDirectories.checkInput(definition, input, part.columns());
      } else if (insertRefusal.isEmpty()) {
        insertRefusal = PartitionDirectories.findRefusal(definition, input, part.columns());
      }
      parts.add(part);
    }
    checkPartitionCount(definition);
  }

  private Part stageRows(Input.Rows rows) {
    long offset = staged.getRowCount();
    Input.Columns columns = staged.appendRows(rows, allowsOmissions);
    return new Part(
        rows.getName(),
        columns,
        "%s LIMIT %s OFFSET %s"
            .formatted(staged.selectRows(), staged.getRowCount() - offset, offset));
  }

  private Part addParquet(Path path) {
    ParquetLayout layout = ParquetLayout.describeFile(session, schema, path, allowsOmissions);
    parquetPaths.computeIfAbsent(layout, unused -> new ArrayList<>()).add(path);
    return new Part(path.toString(), layout.describeColumns(), layout.selectRows(List.of(path)));
  }

  private void checkPartitionCount(TableDefinition definition) {
    List<Field> partitionFields =
        definition.getPartitionSpec().listIdentityColumns(definition.getSchema());
    if (partitionFields.isEmpty()) {
      return;
    }
    String names = Sql.joinNames(partitionFields);
    String query =
        "SELECT count(*) FROM (SELECT DISTINCT %s FROM (%s))".formatted(names, selectRows());
    WriteLimits.checkPartitionCount(definition, Long.parseLong(queryTexts(query).get(0)));
  }

  /** Returns the columns that a merge updates, which every row must have. */
  public Set<Field> getPresentFields() {
    Part first = parts.get(0);
    for (Part part : parts) {
      checkArgument(
          part.columns().ambiguous().isEmpty(),
          "%s: only some lines have the columns %s. Set --omitted-as-null to erase the omitted values, or merge lines with different columns separately to keep them",
          part.name(),
          part.columns().ambiguous().stream().map(Field::name).toList());
      checkArgument(
          part.columns().present().equals(first.columns().present()),
          "%s and %s have different columns",
          first.name(),
          part.name());
    }
    return first.columns().present();
  }

  /** Returns the error message for a merge that inserts a row, if it must not. */
  public Optional<String> findInsertRefusal() {
    return insertRefusal;
  }

  /** Returns the struct members that the rows of each file name and omit. */
  public List<MemberUsage> listMemberUsages() {
    return parts.stream().map(part -> part.columns().members()).toList();
  }

  /** Refuses input that cannot replace the rows for which the SQL {@code condition} is true. */
  public void checkReplacement(String condition, String conditionText) {
    if (queryTexts(
            "SELECT 1 FROM (%s) WHERE %s IS NOT TRUE LIMIT 1".formatted(selectRows(), condition))
        .isEmpty()) {
      return;
    }
    String location = "A row";
    for (Part part : parts) {
      List<String> rowNumbers =
          queryTexts(
              "SELECT %1$s FROM (SELECT *, row_number() OVER () AS %1$s FROM (%2$s)) WHERE %3$s IS NOT TRUE LIMIT 1"
                  .formatted(ParquetLayout.ROW_NUMBER, part.query(), condition));
      if (!rowNumbers.isEmpty()) {
        location = part.name() + ": row " + rowNumbers.get(0);
        break;
      }
    }
    throw new IllegalArgumentException(location + " does not satisfy (" + conditionText + ")");
  }

  /**
   * Passes the query, in which a missing column is null, to {@code consumer}, and then frees the
   * rows.
   *
   * @throws IllegalArgumentException with the file, row and column of a value that does not fit
   */
  @CanIgnoreReturnValue
  public <T> T consumeQuery(Function<String, T> consumer) {
    T result = runQuery(selectRows(), consumer);
    staged.dropTable();
    return result;
  }

  private String selectRows() {
    List<String> queries = new ArrayList<>();
    parquetPaths.forEach((layout, paths) -> queries.add(layout.selectRows(paths)));
    if (queries.isEmpty() || staged.getRowCount() > 0) {
      queries.add(staged.selectRows());
    }
    return Sql.unionQueries(queries);
  }

  private List<String> queryTexts(String query) {
    return runQuery(query, session::queryTexts);
  }

  private <T> T runQuery(String query, Function<String, T> runner) {
    try {
      return runner.apply(query);
    } catch (IllegalArgumentException | TablelogException e) {
      if (e.getCause() instanceof SQLException) {
        // The failure may have aborted this session's transaction.
        try (Session diagnosis = session.getDatabase().openSession()) {
          parquetPaths.forEach(
              (layout, paths) -> paths.forEach(path -> layout.checkRows(diagnosis, path)));
        }
      }
      throw e;
    }
  }
}
