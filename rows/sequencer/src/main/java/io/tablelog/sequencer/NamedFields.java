package io.tablelog.sequencer;

import com.google.common.collect.ImmutableSet;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields that an upsert sets. The others keep their values. Nobody may modify the bit sets.
 *
 * @param columns indexes into {@link ChangeBatch#listColumns}
 * @param omittedMemberIds the members of those columns that the writer's schema lacks
 * @param partialColumns the columns that have such a member
 */
record NamedFields(BitSet columns, Set<Integer> omittedMemberIds, BitSet partialColumns) {
  static NamedFields ofColumns(BitSet columns) {
    return new NamedFields(columns, Set.of(), new BitSet());
  }

  /** Also omits the members whose ids match. A list or a map is always replaced as a whole. */
  NamedFields omitMembers(List<Field> fields, IntPredicate isOmitted) {
    Set<Integer> memberIds = new HashSet<>();
    BitSet partial = new BitSet();
    for (int column : columns.stream().toArray()) {
      int previousCount = memberIds.size();
      collectMembers(fields.get(column), isOmitted.or(omittedMemberIds::contains), memberIds);
      partial.set(column, memberIds.size() > previousCount);
    }
    return new NamedFields(columns, ImmutableSet.copyOf(memberIds), partial);
  }

  /** Returns the fields in {@code subset}, which has no column that this lacks. */
  NamedFields retainColumns(BitSet subset) {
    if (subset.equals(columns)) {
      return this;
    }
    BitSet partial = (BitSet) partialColumns.clone();
    partial.and(subset);
    return new NamedFields(subset, omittedMemberIds, partial);
  }

  boolean isComplete(int columnCount) {
    return columns.cardinality() == columnCount && partialColumns.isEmpty();
  }

  /** Returns {@code value} with the omitted members of {@code previous}. A null struct has none. */
  @Nullable Object mergeValues(Field field, @Nullable Object value, @Nullable Object previous) {
    if (omittedMemberIds.contains(field.id())) {
      return previous;
    }
    if (value == null || previous == null || !(field.type() instanceof StructType struct)) {
      return value;
    }
    List<@Nullable Object> members = new ArrayList<>();
    for (int index = 0; index < struct.fields().size(); index++) {
      members.add(
          mergeValues(
              struct.fields().get(index),
              ((List<?>) value).get(index),
              ((List<?>) previous).get(index)));
    }
    return members;
  }

  private static void collectMembers(Field parent, IntPredicate isOmitted, Set<Integer> memberIds) {
    if (parent.type() instanceof StructType struct) {
      for (Field member : struct.fields()) {
        if (isOmitted.test(member.id())) {
          memberIds.add(member.id());
        } else {
          collectMembers(member, isOmitted, memberIds);
        }
      }
    }
  }
}
