package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.tablelog.core.format.PrimaryKeyProto;
import io.tablelog.core.format.SequenceGroupProto;
import java.io.Serializable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns by which upserts and deletes address a table's rows. Appends and statements do not
 * enforce it.
 *
 * @param fieldIds top-level scalar columns that are not null and not floating-point
 * @param sequenceFieldId the column that orders the changes of one key, or 0 if there is none
 * @param promotedFieldIds the key columns that were nullable, and become so again without the key
 * @param sequenceGroups disjoint sets of columns that {@code sequenceFieldId} does not order
 */
public record PrimaryKey(
    List<Integer> fieldIds,
    int sequenceFieldId,
    List<Integer> promotedFieldIds,
    List<SequenceGroup> sequenceGroups)
    implements Serializable {
  private static final Set<Type> SEQUENCE_TYPES =
      Set.of(
          PrimitiveType.INT,
          PrimitiveType.BIGINT,
          PrimitiveType.DATE,
          PrimitiveType.TIMESTAMP,
          PrimitiveType.TIMESTAMP_NTZ);

  public PrimaryKey {
    fieldIds = List.copyOf(fieldIds);
    promotedFieldIds = List.copyOf(promotedFieldIds);
    sequenceGroups = List.copyOf(sequenceGroups);
    checkArgument(
        fieldIds.containsAll(promotedFieldIds), "A promoted column is not in the primary key");
    checkArgument(!fieldIds.isEmpty(), "A primary key needs at least one column");
    checkArgument(
        Set.copyOf(fieldIds).size() == fieldIds.size(), "A primary key column is repeated");
    checkArgument(
        !fieldIds.contains(sequenceFieldId), "The sequence column cannot be in the primary key");
  }

  /** Creates a key without sequence groups. */
  public PrimaryKey(List<Integer> fieldIds, int sequenceFieldId, List<Integer> promotedFieldIds) {
    this(fieldIds, sequenceFieldId, promotedFieldIds, List.of());
  }

  /** Creates a key whose columns have never been nullable. */
  public PrimaryKey(List<Integer> fieldIds, int sequenceFieldId) {
    this(fieldIds, sequenceFieldId, List.of());
  }

  /** Returns a key that promotes those of {@code columns} which are nullable in {@code schema}. */
  static PrimaryKey resolveNames(
      Schema schema, List<String> columns, @Nullable String sequenceColumn) {
    List<Field> fields = columns.stream().map(schema::getField).toList();
    return new PrimaryKey(
        fields.stream().map(Field::id).toList(),
        sequenceColumn == null ? 0 : schema.getField(sequenceColumn).id(),
        fields.stream().filter(Field::nullable).map(Field::id).toList());
  }

  PrimaryKey withSequenceGroups(List<SequenceGroup> groups) {
    return new PrimaryKey(fieldIds, sequenceFieldId, promotedFieldIds, groups);
  }

  /** Replaces the group of {@code sequenceColumn}, or removes it if {@code columns} is empty. */
  PrimaryKey withSequenceGroup(Schema schema, String sequenceColumn, List<String> columns) {
    int fieldId = schema.getField(sequenceColumn).id();
    List<Integer> memberIds = columns.stream().map(name -> schema.getField(name).id()).toList();
    return withSequenceGroups(
        Stream.concat(
                sequenceGroups.stream().filter(group -> group.sequenceFieldId() != fieldId),
                memberIds.isEmpty()
                    ? Stream.empty()
                    : Stream.of(new SequenceGroup(fieldId, memberIds)))
            .sorted(Comparator.comparingInt(SequenceGroup::sequenceFieldId))
            .toList());
  }

  /** Takes dropped columns out of their groups. A group ends with its last column. */
  PrimaryKey omitDroppedColumns(Schema schema) {
    return withSequenceGroups(
        sequenceGroups.stream()
            .flatMap(
                group -> {
                  List<Integer> memberIds =
                      group.fieldIds().stream()
                          .filter(id -> schema.findField(id).isPresent())
                          .toList();
                  return memberIds.isEmpty()
                      ? Stream.empty()
                      : Stream.of(new SequenceGroup(group.sequenceFieldId(), memberIds));
                })
            .toList());
  }

  /** Returns whether {@code other} has the same key columns and sequence column. */
  public boolean hasColumnsOf(PrimaryKey other) {
    return fieldIds.equals(other.fieldIds) && sequenceFieldId == other.sequenceFieldId;
  }

  /** Returns {@code schema} with the given nullability of the promoted columns. */
  Schema applyNullability(Schema schema, boolean nullable) {
    return new Schema(
        schema.getFields().stream()
            .map(
                field ->
                    promotedFieldIds.contains(field.id())
                        ? new Field(field.id(), field.name(), field.type(), nullable)
                        : field)
            .toList());
  }

  /** Returns the key's columns, in the order in which they were declared. */
  public List<Field> getFields(Schema schema) {
    return fieldIds.stream().map(id -> schema.getField(id)).toList();
  }

  public Optional<Field> findSequenceField(Schema schema) {
    return sequenceFieldId == 0 ? Optional.empty() : Optional.of(schema.getField(sequenceFieldId));
  }

  /**
   * Throws {@link IllegalArgumentException} unless a table with {@code schema} can have the key.
   */
  void checkColumns(Schema schema) {
    for (int fieldId : fieldIds) {
      Field field = getColumn(schema, fieldId, "primary key");
      checkArgument(
          !field.type().isNested() && !field.type().isFloatingPoint(),
          "Column '%s' cannot be in the primary key: nested and floating-point types are not supported",
          field.name());
      checkArgument(!field.nullable(), "Primary key column '%s' must be not null", field.name());
    }
    if (sequenceFieldId != 0) {
      checkSequenceColumn(schema, sequenceFieldId);
    }
    Set<Integer> assignedIds = new HashSet<>(fieldIds);
    assignedIds.add(sequenceFieldId);
    for (SequenceGroup group : sequenceGroups) {
      checkSequenceColumn(schema, group.sequenceFieldId());
      for (int fieldId : Iterables.concat(List.of(group.sequenceFieldId()), group.fieldIds())) {
        Field field = getColumn(schema, fieldId, "grouped");
        checkArgument(
            assignedIds.add(fieldId),
            "Column '%s' cannot be in the sequence group '%s': it is in the primary key, is a sequence column, or is in a group already",
            field.name(),
            schema.getField(group.sequenceFieldId()).name());
      }
    }
  }

  private static void checkSequenceColumn(Schema schema, int fieldId) {
    Field field = getColumn(schema, fieldId, "sequence");
    checkArgument(
        SEQUENCE_TYPES.contains(field.type()),
        "Sequence column '%s' has type %s; expected int, bigint, date, timestamp or timestamp_ntz",
        field.name(),
        field.type());
  }

  private static Field getColumn(Schema schema, int fieldId, String role) {
    checkArgument(
        schema.findField(fieldId).isPresent() && schema.getParentId(fieldId) == Schema.ROOT_ID,
        "The table has no column with id=%s; a %s column cannot be dropped",
        fieldId,
        role);
    return schema.getField(fieldId);
  }

  PrimaryKeyProto toProto() {
    return PrimaryKeyProto.newBuilder()
        .addAllFieldIds(fieldIds)
        .setSequenceFieldId(sequenceFieldId)
        .addAllPromotedFieldIds(promotedFieldIds)
        .addAllSequenceGroups(
            sequenceGroups.stream()
                .map(
                    group ->
                        SequenceGroupProto.newBuilder()
                            .setSequenceFieldId(group.sequenceFieldId())
                            .addAllFieldIds(group.fieldIds())
                            .build())
                .toList())
        .build();
  }

  static PrimaryKey fromProto(PrimaryKeyProto proto) {
    return new PrimaryKey(
        proto.getFieldIdsList(),
        proto.getSequenceFieldId(),
        proto.getPromotedFieldIdsList(),
        proto.getSequenceGroupsList().stream()
            .map(group -> new SequenceGroup(group.getSequenceFieldId(), group.getFieldIdsList()))
            .toList());
  }
}
