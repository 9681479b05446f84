package io.tablelog.data.change;

import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.data.engine.Sql.quoteName;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.data.file.ScanScope;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.sql.Assignments;
import io.tablelog.data.sql.Condition;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.JobRestartException;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.PredicateFilter;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * A delete, an overwrite or an update. DuckDB evaluates the condition and the assignments, for all
 * files of a task at once, unless a predicate expresses the whole statement.
 */
@SuppressWarnings("serial")
final class ConditionalChange extends LocalStatement {
  private static final String FILE_NUMBER = "__tablelog_file";
  private static final String TARGET_VIEW = "__tablelog_target";

  /** Holds a selected row's file number in its high half, and its position in the low half. */
  private static final Field ADDRESS = RowLineage.ROW_ID.withName("__tablelog_address");

  private final Condition condition;
  private final Map<Field, String> assignments;
  private final ScanScope scope;
  private final List<DataFile> addedFiles;
  private final boolean isOverwrite;
  private final @Nullable PredicateFilter filter;
  private final AtomicBoolean requiresCopy;
  private final boolean copiesLiveRows;
  private final Map<String, SelectedRows> selectionsByPath = new ConcurrentHashMap<>();

  /** The selected positions of one file. Their new values start at {@code firstRow} of a result. */
  private record SelectedRows(RoaringBitmap positions, QueryFile result, int firstRow) {}

  /**
   * Parses the statement, and writes the {@code replacement} of an overwrite.
   *
   * @param assignmentTexts SQL expressions by column name, or none to delete rows
   * @param requiresCopy shared by the attempts of one job, and set once one of them may have failed
   *     on a deleted row; see {@link LocalFiles#createView}
   */
  ConditionalChange(
      Session session,
      Table table,
      TableWrite write,
      SqlDialect dialect,
      String conditionText,
      Map<String, String> assignmentTexts,
      @Nullable RowSource replacement,
      AtomicBoolean requiresCopy) {
    super(session, table, write.getDefinition());
    this.requiresCopy = requiresCopy;
    copiesLiveRows = requiresCopy.get();
    Schema schema = definition.getSchema();
    session.freezeClock();
    condition = Condition.parseText(session, schema, conditionText, dialect);
    Assignments parsed = Assignments.parseTexts(session, schema, assignmentTexts, dialect);
    assignments = parsed.expressions();
    scope =
        ScanScope.ofColumns(
            definition, Sets.union(parsed.columns(), Set.copyOf(condition.columns())));
    BoundPredicate superset = condition.superset().bindToSchema(schema);
    boolean isExact =
        assignments.isEmpty() && superset.equals(condition.subset().bindToSchema(schema));
    filter = isExact ? new PredicateFilter(schema, superset) : null;
    isOverwrite = replacement != null;
    if (replacement == null) {
      addedFiles = List.of();
    } else {
      InputRows input = new InputRows(session, definition, replacement);
      input.checkReplacement(condition.sql(), conditionText);
      addedFiles =
          input.consumeQuery(
              new DataFileWriter(session, table, definition, write.getFileAllocator())::writeRows);
    }
  }

  @Override
  public Optional<Source> findSource() {
    return Optional.empty();
  }

  @Override
  public Selection getSelection() {
    return new Selection(condition.superset(), condition.subset(), assignments.isEmpty());
  }

  @Override
  public List<DataFile> getAddedFiles() {
    return addedFiles;
  }

  @Override
  public boolean isOverwrite() {
    return isOverwrite;
  }

  @Override
  public void prepareSelection(List<DataFile> files) {
    if (filter != null) {
      return;
    }
    QueryFile result = evaluateRows(files);
    DataFileReader reader =
        result
            .file()
            .openRows(List.of(ADDRESS), RoaringBitmap.bitmapOfRange(0, result.getRowCount()));
    List<RoaringBitmap> positions =
        Stream.generate(RoaringBitmap::new).limit(files.size()).toList();
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        long address = ((LongVector) batch.getColumn(0)).getLong(row);
        positions.get((int) (address >> 32)).add((int) address);
      }
    }
    int firstRow = 0;
    for (int number = 0; number < files.size(); number++) {
      selectionsByPath.put(
          files.get(number).getPhysicalPath(),
          new SelectedRows(positions.get(number), result, firstRow));
      firstRow += positions.get(number).getCardinality();
    }
  }

  /**
   * Uses the statement's only connection, on which the clock is frozen. DuckDB uses all threads.
   */
  private synchronized QueryFile evaluateRows(List<DataFile> files) {
    if (requiresCopy.get() && !copiesLiveRows) {
      throw new JobRestartException();
    }
    Map<DataFile, Integer> fileNumbers = new HashMap<>();
    files.forEach(file -> fileNumbers.put(file, fileNumbers.size()));
    List<Field> fields = new ArrayList<>(List.of(ADDRESS));
    List<String> columns = new ArrayList<>();
    columns.add(
        "(CAST(%s AS BIGINT) << 32) + %s AS %s"
            .formatted(FILE_NUMBER, LocalFiles.POSITION, ADDRESS.name()));
    assignments.forEach(
        (field, sql) -> {
          fields.add(field);
          columns.add(sql + " AS " + quoteName(field.name()));
        });
    try (LocalFiles local = new LocalFiles(session, table, scope, files)) {
      LocalFiles.createView(
          session,
          TARGET_VIEW,
          group ->
              local.selectRowsWithPositions(
                  group, Map.of(FILE_NUMBER, file -> requireNonNull(fileNumbers.get(file)))),
          files,
          copiesLiveRows);
      try {
        return QueryFile.writeFile(
            this,
            "SELECT %s FROM %s WHERE %s ORDER BY 1"
                .formatted(String.join(", ", columns), TARGET_VIEW, condition.sql()),
            fields);
      } catch (RuntimeException e) {
        if (copiesLiveRows || !LocalFiles.hasDeletedRows(files)) {
          throw e;
        }
        // The error has ended the session's transaction, and with it the frozen clock.
        requiresCopy.set(true);
        throw new JobRestartException();
      }
    }
  }

  @Override
  public RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions) {
    return filter != null
        ? filter.selectRows(file, positions)
        : RoaringBitmap.and(getSelectedRows(file).positions(), positions);
  }

  @Override
  public TargetCursor openCursor(TargetFile file, RoaringBitmap positions) {
    SelectedRows selected = getSelectedRows(file);
    RoaringBitmap resultRows = new RoaringBitmap();
    IntIterator selectedPositions = selected.positions().getIntIterator();
    for (int row = selected.firstRow(); selectedPositions.hasNext(); row++) {
      if (positions.contains(selectedPositions.next())) {
        resultRows.add(row);
      }
    }
    checkState(
        resultRows.getCardinality() == positions.getCardinality(),
        "The statistics of %s contradict its rows",
        file.openedFile().file());
    List<Field> fields = definition.getSchema().getFields();
    List<Field> assignedFields = List.copyOf(assignments.keySet());
    List<Field> keptFields =
        fields.stream().filter(field -> !assignments.containsKey(field)).toList();
    int[] assignedIndexes = assignedFields.stream().mapToInt(fields::indexOf).toArray();
    int[] keptIndexes = keptFields.stream().mapToInt(fields::indexOf).toArray();
    BatchCursor assignedValues =
        new BatchCursor(selected.result().file(), assignedFields, resultRows);
    BatchCursor keptValues = new BatchCursor(file, keptFields, positions);
    return new TargetCursor() {
      @Override
      public void advanceRow() {
        assignedValues.advanceRow();
        keptValues.advanceRow();
      }

      @Override
      public boolean matchesRow(byte[] sourceRow) {
        return false;
      }

      @Override
      public Action evaluateClauses(List<byte[]> matchingSourceRows, RowBatch output) {
        assignedValues.copyValues(output, assignedIndexes);
        keptValues.copyValues(output, keptIndexes);
        return Action.UPDATE;
      }
    };
  }

  @Override
  public void scanKeys(TargetFile file, RoaringBitmap positions, RowEngine.KeyConsumer consumer) {}

  @Override
  public RowEngine.InsertEvaluator createInsertEvaluator() {
    return (sourceRow, output) -> false;
  }

  private SelectedRows getSelectedRows(TargetFile file) {
    return requireNonNull(selectionsByPath.get(file.openedFile().file().getPhysicalPath()));
  }
}
