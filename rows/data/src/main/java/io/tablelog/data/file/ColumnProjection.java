package io.tablelog.data.file;

import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.parquet.format.ParquetField;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.parquet.format.LogicalType;

/** Writes the expressions that read a stored file under the current schema, by field id. */
final class ColumnProjection {
  private final TableDefinition definition;
  private final boolean hasFieldIds;

  ColumnProjection(TableDefinition definition, boolean hasFieldIds) {
    this.definition = definition;
    this.hasFieldIds = hasFieldIds;
  }

  /**
   * Returns the expression for {@code field} over columns named c0, c1, ..., if it is stored.
   *
   * @param misleadingIndexes the columns whose bounds DuckDB must not use
   */
  Optional<String> projectColumn(ParquetField root, Set<Integer> misleadingIndexes, Field field) {
    return root.findChild(field, definition, hasFieldIds)
        .map(
            stored -> {
              String value =
                  Sql.formatParquetColumn(
                      root.children().indexOf(stored),
                      field.type() instanceof StructType,
                      misleadingIndexes);
              return Sql.formatCast(projectValue(value, stored, field), field.type());
            });
  }

  private String projectValue(String value, ParquetField stored, Field field) {
    Type type = field.type();
    if (isCastSufficient(stored, field)) {
      return value;
    }
    String variable = "e" + field.id();
    if (type instanceof ListType list) {
      return "list_transform(%s, lambda %s: %s)"
          .formatted(
              value, variable, projectValue(variable, stored.children().get(0), list.element()));
    }
    if (type instanceof MapType map) {
      return "map_from_entries(list_transform(map_entries(%s), lambda %s: struct_pack(k := %s, v := %s)))"
          .formatted(
              value,
              variable,
              projectValue(variable + "['key']", stored.children().get(0), map.key()),
              projectValue(variable + "['value']", stored.children().get(1), map.value()));
    }
    if (type instanceof StructType) {
      return "CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END"
          .formatted(
              value,
              Sql.joinItems(
                  type.getChildren(),
                  member ->
                      quoteName(member.name()) + " := " + projectMember(value, stored, member)));
    }
    return Sql.assumeUtc(value);
  }

  private String projectMember(String struct, ParquetField stored, Field member) {
    return stored
        .findChild(member, definition, hasFieldIds)
        .map(
            child ->
                projectValue(
                    "struct_extract(%s, %s)".formatted(struct, quoteText(child.getName())),
                    child,
                    member))
        .orElse(Sql.formatNull(member.type()));
  }

  /** A cast matches struct members by name, and keeps filter pushdown when it changes nothing. */
  private boolean isCastSufficient(ParquetField stored, Field field) {
    List<Field> children = field.type().getChildren();
    if (children.isEmpty()) {
      // DuckDB reads INT96 and legacy annotations as timestamps without a time zone.
      LogicalType logical = stored.element().getLogicalType();
      return field.type() != PrimitiveType.TIMESTAMP
          || (logical != null
              && logical.isSetTIMESTAMP()
              && logical.getTIMESTAMP().isIsAdjustedToUTC());
    }
    if (children.size() != stored.children().size()) {
      return false;
    }
    for (int index = 0; index < children.size(); index++) {
      ParquetField child = stored.children().get(index);
      Field member = children.get(index);
      boolean sameMember =
          !(field.type() instanceof StructType)
              || (child.getName().equals(member.name())
                  && stored.findChild(member, definition, hasFieldIds).equals(Optional.of(child)));
      if (!sameMember || !isCastSufficient(child, member)) {
        return false;
      }
    }
    return true;
  }
}
