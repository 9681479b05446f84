package io.tablelog.parquet.format;

import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The fields that a file stores, compared with those of a table.
 *
 * @param hasFieldIds whether the table matches them by id, or else by name
 */
public record StoredSchema(ParquetField root, boolean hasFieldIds, TableDefinition definition) {
  /** Delta's columns for its change data feed and row tracking, which hold no row's values. */
  private static final Pattern DELTA_METADATA_NAME =
      Pattern.compile("_change_type|_row-(id|commit-version)-col-.*");

  /** A stored struct member, and the id under which the table knows or knew it, or else 0. */
  private record Member(int parentId, ParquetField stored, int fieldId) {}

  /**
   * Returns whether the file stores values of a field that is neither in the table's schema nor
   * among {@code ignoredIds}.
   */
  public boolean hasUndeclaredField(Set<Integer> ignoredIds) {
    return streamMembers()
        .anyMatch(
            member ->
                !isDeclared(member)
                    && !ignoredIds.contains(member.fieldId())
                    && !isMetadata(member));
  }

  /** Returns the stored name of a field without an id, if it and its table's id are selected. */
  public Optional<String> findUnnumberedName(BiPredicate<Integer, String> isSelected) {
    return streamMembers()
        .filter(member -> member.stored().getFieldId().isEmpty())
        .filter(member -> isSelected.test(member.fieldId(), member.stored().getName()))
        .map(member -> member.stored().getName())
        .findFirst();
  }

  /** Returns the defects of a foreign file that depend on the table. */
  public FileProfile findDefects() {
    Map<FileProfile.Defect, String> columns = new EnumMap<>(FileProfile.Defect.class);
    boolean storesIds =
        root.children().stream().anyMatch(column -> column.getFieldId().isPresent());
    for (Member member : streamMembers().toList()) {
      String name = member.stored().getName();
      if (isLineage(member)) {
        columns.putIfAbsent(FileProfile.Defect.FOREIGN_LINEAGE, name);
      } else if (isDeclared(member) && member.stored().getFieldId().isEmpty()) {
        if (storesIds) {
          columns.putIfAbsent(FileProfile.Defect.UNNUMBERED_COLUMN, name);
        } else if (!definition.getImportedSpellings(member.fieldId()).contains(name)) {
          columns.putIfAbsent(FileProfile.Defect.UNMAPPED_SPELLING, name);
        }
      }
    }
    return new FileProfile(columns);
  }

  private boolean isDeclared(Member member) {
    return definition.getSchema().findField(member.fieldId()).isPresent();
  }

  private static boolean isMetadata(Member member) {
    return isLineage(member)
        || (member.parentId() == Schema.ROOT_ID
            && DELTA_METADATA_NAME.matcher(member.stored().getName()).matches());
  }

  private static boolean isLineage(Member member) {
    int storedId = member.stored().getFieldId().orElse(0);
    return storedId == RowLineage.ROW_ID.id() || storedId == RowLineage.UPDATE_VERSION.id();
  }

  private Stream<Member> streamMembers() {
    return streamMembers(root, Schema.ROOT_ID, definition.getSchema().getFields());
  }

  /** Omits the descendants of a member that the table lacks. */
  private Stream<Member> streamMembers(ParquetField parent, int parentId, List<Field> fields) {
    if (parent.shape() != ParquetField.Shape.STRUCT) {
      return Streams.zip(parent.children().stream(), fields.stream(), this::streamDescendants)
          .flatMap(Function.identity());
    }
    return parent.children().stream()
        .flatMap(
            stored -> {
              int fieldId =
                  hasFieldIds
                      ? stored.getFieldId().orElse(0)
                      : definition.findImportedFieldId(parentId, stored.getName()).orElse(0);
              return Stream.concat(
                  Stream.of(new Member(parentId, stored, fieldId)),
                  definition.getSchema().findField(fieldId).stream()
                      .flatMap(field -> streamDescendants(stored, field)));
            });
  }

  private Stream<Member> streamDescendants(ParquetField stored, Field field) {
    return streamMembers(stored, field.id(), field.type().getChildren());
  }
}
