package io.tablelog.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.LeafColumn;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.format.RowLineage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Produces the requested columns from the leaves, the partition and the attributes of one file. */
final class Projection {
  private static final int[] ZERO_INDEXES = new int[RowBatch.TARGET_ROW_COUNT];

  private final TableDefinition definition;
  private final Set<Integer> hiddenFieldIds;
  private final DataFile file;
  private final List<LeafColumn> storedLeaves;
  private final List<LeafReader> leaves = new ArrayList<>();
  private final List<ColumnReader> columns = new ArrayList<>();

  @FunctionalInterface
  private interface ColumnReader {
    /** Appends the values of the rows at {@code positions[start, end)} to an empty vector. */
    void readValues(int[] positions, int start, int end, ColumnVector target) throws IOException;
  }

  Projection(
      TableDefinition definition,
      Set<Integer> hiddenFieldIds,
      OpenedFile source,
      List<Field> fields) {
    this.definition = definition;
    this.hiddenFieldIds = hiddenFieldIds;
    this.file = source.file();
    this.storedLeaves = LeafColumn.listLeaves(source.footer().getMetadata().getSchema());
    FileRules.checkFieldIds(file, source.footer());
    for (Field field : fields) {
      ParquetField root = source.footer().getRoot();
      if (field.id() == RowLineage.ROW_ID.id()) {
        columns.add(projectLineage(field, root, file.getAttributes().firstRowId(), 1));
      } else if (field.id() == RowLineage.UPDATE_VERSION.id()) {
        columns.add(projectLineage(field, root, file.getAttributes().addedVersion(), 0));
      } else {
        columns.add(projectColumn(field, root));
      }
    }
  }

  List<LeafReader> getLeaves() {
    return leaves;
  }

  /** Fills an empty batch with rows of the row group that the leaves have open. */
  void readRows(int[] positions, int start, int end, RowBatch batch) throws IOException {
    for (int index = 0; index < columns.size(); index++) {
      columns.get(index).readValues(positions, start, end, batch.getColumn(index));
    }
    batch.finishRows(end - start);
  }

  private ColumnReader projectColumn(Field field, ParquetField root) {
    return findStoredField(root, field)
        .filter(stored -> file.getPartition().indexOf(field.id()) < 0)
        .map(stored -> projectStoredColumn(field, stored))
        .orElseGet(() -> projectConstant(field));
  }

  private Optional<ParquetField> findStoredField(ParquetField parent, Field field) {
    return hiddenFieldIds.contains(field.id())
        ? Optional.empty()
        : parent.findChild(field, definition, file.hasFieldIds());
  }

  private ColumnReader projectStoredColumn(Field field, ParquetField stored) {
    if (!field.type().isNested()) {
      return addLeaf(stored, field.type())::readValues;
    }
    ValueAssembler assembler = createAssembler(field.type(), stored, 0, 0);
    List<LeafReader> columnLeaves = assembler.getLeaves();
    return (positions, start, end, target) -> {
      for (int index = start; index < end; index++) {
        for (LeafReader leaf : columnLeaves) {
          leaf.seekRow(positions[index]);
        }
        target.appendObject(assembler.readValue());
      }
    };
  }

  /** Repeats the partition value, which an imported file may have only in the log, or else null. */
  private ColumnReader projectConstant(Field field) {
    Partition partition = file.getPartition();
    int partitionIndex = hiddenFieldIds.contains(field.id()) ? -1 : partition.indexOf(field.id());
    Value value = partitionIndex < 0 ? null : partition.getValue(partitionIndex);
    ColumnVector constant = ColumnVector.createVector(field.type());
    constant.appendObject(value == null ? null : value.toObject(field.type()));
    return (positions, start, end, target) ->
        target.appendSelection(constant, ZERO_INDEXES, 0, end - start);
  }

  /** Replaces each null with {@code base + step * position}, if the file has a base. */
  private ColumnReader projectLineage(
      Field field, ParquetField root, OptionalLong base, long step) {
    // Any lineage in an imported file is that of another table.
    boolean isImported =
        !file.hasFieldIds()
            || (base.isPresent() && ExternalStores.isAbsolute(file.getPhysicalPath()));
    ColumnReader stored = isImported ? projectConstant(field) : projectColumn(field, root);
    if (base.isEmpty()) {
      return stored;
    }
    LongVector values = (LongVector) ScalarVector.createVector(PrimitiveType.BIGINT);
    return (positions, start, end, target) -> {
      values.clearValues();
      stored.readValues(positions, start, end, values);
      for (int index = 0; index < end - start; index++) {
        ((LongVector) target)
            .appendLong(
                values.isNull(index)
                    ? base.getAsLong() + step * positions[start + index]
                    : values.getLong(index));
      }
    };
  }

  private ValueAssembler createAssembler(
      Type type, ParquetField stored, int parentDefinitionLevel, int repetitionLevel) {
    if (!type.isNested()) {
      return new ValueAssembler.Scalar(addLeaf(stored, type));
    }
    int definitionLevel = parentDefinitionLevel + (stored.isNullable() ? 1 : 0);
    int firstLeafIndex = leaves.size();
    List<ValueAssembler> children = new ArrayList<>();
    for (Field child : type.getChildren()) {
      children.add(
          type instanceof StructType
              ? findStoredField(stored, child)
                  .map(
                      member ->
                          createAssembler(child.type(), member, definitionLevel, repetitionLevel))
                  .orElseGet(ValueAssembler.Absent::new)
              : createAssembler(
                  child.type(),
                  stored.children().get(children.size()),
                  definitionLevel + 1,
                  repetitionLevel + 1));
    }
    if (leaves.size() == firstLeafIndex) {
      // All stored members were dropped, but their levels still tell whether the struct is null.
      ParquetField dropped = stored.children().get(0);
      children.add(
          createAssembler(
              ParquetTypes.convertField(dropped).type(),
              dropped,
              definitionLevel,
              repetitionLevel));
    }
    return new ValueAssembler.Nested(type, children, definitionLevel, repetitionLevel);
  }

  private LeafReader addLeaf(ParquetField stored, Type type) {
    checkArgument(
        stored.shape() == ParquetField.Shape.SCALAR,
        "field '%s' is not a scalar",
        stored.getName());
    LeafReader leaf = new LeafReader(storedLeaves.get(stored.leafIndex()), type);
    leaves.add(leaf);
    return leaf;
  }
}
