package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/**
 * A scalar at any depth of a Parquet schema, with what a reader of its pages needs.
 *
 * @param columnName the name of the top-level column that contains it
 * @param columnIndex the index of that column
 * @param enclosingKeys the map keys that are, or contain, this scalar
 */
public record LeafColumn(
    ParquetField field,
    String columnName,
    int columnIndex,
    int maxRepetitionLevel,
    int maxDefinitionLevel,
    List<MapKey> enclosingKeys) {
  /** The key of a map, with the repetition level of the map's repeated group. */
  record MapKey(ParquetField field, int entryRepetitionLevel) {}

  /** Lists the scalars of a footer's schema, in the order of their column chunks. */
  public static List<LeafColumn> listLeaves(List<SchemaElement> elements) {
    List<LeafColumn> leaves = new ArrayList<>();
    ParquetField root = ParquetField.parseGroups(elements);
    for (int index = 0; index < root.children().size(); index++) {
      ParquetField column = root.children().get(index);
      new LeafColumn(root, column.getName(), index, 0, 0, List.of())
          .createChild(column, false)
          .collectLeaves(false, leaves);
    }
    return leaves;
  }

  private void collectLeaves(boolean isMapEntry, List<LeafColumn> leaves) {
    if (field.shape() == ParquetField.Shape.SCALAR) {
      leaves.add(this);
    }
    for (int index = 0; index < field.children().size(); index++) {
      createChild(field.children().get(index), isMapEntry && index == 0)
          .collectLeaves(!isMapEntry && field.hasMapAnnotation(), leaves);
    }
  }

  private LeafColumn createChild(ParquetField child, boolean isMapKey) {
    ImmutableList.Builder<MapKey> keys = ImmutableList.<MapKey>builder().addAll(enclosingKeys);
    if (isMapKey) {
      keys.add(new MapKey(child, maxRepetitionLevel));
    }
    FieldRepetitionType repetition = child.element().getRepetition_type();
    return new LeafColumn(
        child,
        columnName,
        columnIndex,
        maxRepetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0),
        maxDefinitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1),
        keys.build());
  }

  public ColumnMetaData getChunkMetadata(RowGroup rowGroup) {
    ColumnChunk chunk = field.getChunk(rowGroup);
    checkArgument(
        chunk.isSetMeta_data(), "a column chunk is encrypted, or has no metadata in the footer");
    return chunk.getMeta_data();
  }

  /** Describes the column for the decoders of parquet-java. */
  public ColumnDescriptor createDescriptor() {
    SchemaElement element = field.element();
    PrimitiveTypeName typeName =
        element.getType() == Type.BYTE_ARRAY
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(element.getType().name());
    return new ColumnDescriptor(
        new String[] {columnName},
        new PrimitiveType(
            Repetition.OPTIONAL, typeName, element.getType_length(), element.getName()),
        maxRepetitionLevel,
        maxDefinitionLevel);
  }

  boolean isInt96() {
    return field.element().getType() == Type.INT96;
  }
}
