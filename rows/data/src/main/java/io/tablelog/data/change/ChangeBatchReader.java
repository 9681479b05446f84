package io.tablelog.data.change;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.input.Input;
import io.tablelog.data.input.InputOptions;
import io.tablelog.data.input.PartitionDirectories;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.input.SmallParquetFiles;
import io.tablelog.data.input.SourceInputs;
import io.tablelog.data.input.WriteLimits;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.Job;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.ChangeBatchJob;
import io.tablelog.sequencer.OperationCodes;
import io.tablelog.storage.MemoryObjectStore;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Converts the rows of a {@link RowSource}, in their order, to a change batch. */
public final class ChangeBatchReader {

  private static final InputOptions PARQUET_OPTIONS =
      new InputOptions("parquet", "", "", "", "", "", 0, false);

  private final Database database;
  private final TableDefinition definition;
  private final ChangeBatchBuilder builder;
  private final int columnCount;

  /** The table's columns, nullable because a delete needs no values, and any operation column. */
  private final Schema inputSchema;

  private final int operationIndex;
  private long changeCount;
  private long rowNumber;

  private ChangeBatchReader(
      Database database,
      TableDefinition definition,
      @Nullable String operationColumn,
      boolean allowsIgnoredChanges) {
    this.database = database;
    this.definition = definition;
    this.builder = ChangeBatch.builder(definition);
    if (allowsIgnoredChanges) {
      builder.allowIgnoredChanges();
    }
    WriteLimits.checkFieldCount(definition.getSchema());
    List<Field> fields = new ArrayList<>();
    for (Field field : definition.getSchema().getFields()) {
      boolean isKey = definition.getKeyFields().contains(field);
      fields.add(new Field(field.id(), field.name(), field.type(), /* nullable= */ !isKey));
    }
    columnCount = fields.size();
    if (operationColumn != null && Field.findByName(fields, operationColumn).isEmpty()) {
      fields.add(
          new Field(definition.getLastFieldId() + 1, operationColumn, PrimitiveType.STRING, true));
    }
    inputSchema = new Schema(fields);
    operationIndex =
        operationColumn == null ? -1 : fields.indexOf(inputSchema.getField(operationColumn));
  }

  /**
   * Creates a {@link ChangeBatchJob}. Without an {@code operationColumn}, every row is an upsert.
   */
  public static Job createJob(
      Database database,
      Table table,
      RowSource source,
      @Nullable String operationColumn,
      boolean allowsIgnoredChanges,
      @Nullable WriterOptions ownWriterOptions) {
    return SourceInputs.trackCommits(
        source,
        new ChangeBatchJob(
            table,
            database.getFileStores().getEnvironment(),
            definition ->
                new ChangeBatchReader(database, definition, operationColumn, allowsIgnoredChanges)
                    .readChanges(source),
            ownWriterOptions));
  }

  private ChangeBatch readChanges(RowSource source) {
    for (Input input : SourceInputs.openInputs(source, inputSchema)) {
      rowNumber = 0;
      Input.Columns columns =
          input instanceof Input.Rows rows
              ? readRows(rows)
              : readParquet(((Input.Parquet) input).path());
      PartitionDirectories.checkInput(
          definition,
          input,
          new Input.Columns(
              definition.getSchema().getFields().stream()
                  .filter(field -> columns.present().contains(inputSchema.getField(field.id())))
                  .toList()));
      for (Field member : inputSchema.getFieldsById().values()) {
        checkArgument(
            !columns.members().isOmitted(member),
            "%s omits the struct member '%s', but an upsert replaces a struct as a whole; give every member, or use a merge to keep the omitted ones",
            input.getName(),
            member.name());
      }
    }
    return builder.build();
  }

  private Input.Columns readRows(Input.Rows rows) {
    BitSet namedColumns = new BitSet();
    return rows.readRowsWithColumns(
        database.getThreadCount(),
        /* allowsOmissions= */ true,
        (row, namedIndexes) -> {
          namedColumns.clear();
          for (int index : namedIndexes) {
            namedColumns.set(index);
          }
          addChange(row, namedColumns);
        });
  }

  private Input.Columns readParquet(Path path) {
    ChangeBatch.checkSize(changeCount + ParquetFooter.readFile(path).getRowCount(), 0);
    Optional<Input.Rows> small = SmallParquetFiles.openRows(path, inputSchema);
    if (small.isPresent()) {
      return readRows(small.get());
    }
    TableDefinition layout = TableDefinition.createDefinition(inputSchema);
    List<Field> fields = inputSchema.getFields();
    try (Session session = database.openSession()) {
      InputRows input =
          new InputRows(
              session,
              layout,
              RowSource.ofFiles(List.of(path), PARQUET_OPTIONS),
              /* allowsOmissions= */ true);
      BitSet namedColumns = new BitSet();
      input.getPresentFields().forEach(field -> namedColumns.set(fields.indexOf(field)));
      TableReader reader =
          new TableReader(
              layout, new MemoryObjectStore(InstantSource.system()), database.getFileStores());
      QueryFile converted =
          input.consumeQuery(query -> QueryFile.writeFile(session, reader, query, fields));
      try {
        converted
            .file()
            .openRows(fields, RoaringBitmap.bitmapOfRange(0, converted.getRowCount()))
            .readRows((row, position) -> addChange(row, namedColumns));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(path + ": " + e.getMessage(), e);
      }
      return new Input.Columns(input.getPresentFields())
          .withMembers(input.listMemberUsages().get(0));
    }
  }

  private void addChange(@Nullable Object[] row, BitSet namedColumns) {
    changeCount++;
    rowNumber++;
    try {
      @Nullable Object[] values = row.length == columnCount ? row : Arrays.copyOf(row, columnCount);
      if (isDelete(row, namedColumns)) {
        builder.addDelete(values);
      } else {
        builder.addUpsert(values, namedColumns);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("row %s: %s".formatted(rowNumber, e.getMessage()), e);
    }
  }

  private boolean isDelete(@Nullable Object[] row, BitSet namedColumns) {
    if (operationIndex < 0) {
      return false;
    }
    String name = inputSchema.getFields().get(operationIndex).name();
    checkArgument(namedColumns.get(operationIndex), "The operation column '%s' is missing", name);
    return OperationCodes.isDelete(name, row[operationIndex]);
  }
}
