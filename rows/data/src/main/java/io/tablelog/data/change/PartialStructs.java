package io.tablelog.data.change;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import io.tablelog.data.input.MemberUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Completes the structs of a merge's source that omit members. A list or a map is replaced as a
 * whole.
 */
final class PartialStructs {
  /** The members that no source row has. */
  private final Set<Integer> absentIds = new HashSet<>();

  /** The paths of the members that only some source rows have. */
  private final Map<Integer, String> ambiguousPathsById = new HashMap<>();

  private final List<Field> columns = new ArrayList<>();

  PartialStructs(List<Field> sourceFields, List<MemberUsage> usages) {
    for (Field column : sourceFields) {
      if (classifyMembers(column, column.name(), usages)) {
        columns.add(column);
      }
    }
  }

  /** Returns whether the source omits a member of {@code field}, at any depth. */
  private boolean classifyMembers(Field field, String path, List<MemberUsage> usages) {
    if (!(field.type() instanceof StructType struct)) {
      return false;
    }
    boolean isPartial = false;
    for (Field member : struct.fields()) {
      String memberPath = path + "." + member.name();
      if (usages.stream().anyMatch(usage -> usage.isOmitted(member))) {
        isPartial = true;
        if (usages.stream().anyMatch(usage -> usage.isNamed(member))) {
          ambiguousPathsById.put(member.id(), memberPath);
        } else {
          absentIds.add(member.id());
        }
      }
      isPartial |= classifyMembers(member, memberPath, usages);
    }
    return isPartial;
  }

  /** Returns the source's columns that omit a member. */
  List<Field> getColumns() {
    return columns;
  }

  /**
   * Returns {@code source} with the values that {@code target} has for the absent members.
   *
   * @throws IllegalArgumentException if a member that only some source rows have would be erased
   */
  @Nullable Object mergeValues(Field field, @Nullable Object source, @Nullable Object target) {
    if (absentIds.contains(field.id())) {
      return target;
    }
    String ambiguousPath = ambiguousPathsById.get(field.id());
    checkArgument(
        ambiguousPath == null || source != null || target == null,
        "Only some rows of the input have the struct member [%s]. To erase its values, write null, or set --omitted-as-null for JSON Lines. To keep them, merge rows with different members separately",
        ambiguousPath);
    if (source == null || target == null || !(field.type() instanceof StructType struct)) {
      return source;
    }
    List<@Nullable Object> members = new ArrayList<>();
    for (int index = 0; index < struct.fields().size(); index++) {
      members.add(
          mergeValues(
              struct.fields().get(index),
              ((List<?>) source).get(index),
              ((List<?>) target).get(index)));
    }
    return members;
  }
}
