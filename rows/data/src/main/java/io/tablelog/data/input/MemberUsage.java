package io.tablelog.data.input;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The struct members that the values of an input name, and those that they omit. Thread-safe. */
public final class MemberUsage {
  private final Set<Integer> namedIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> omittedIds = ConcurrentHashMap.newKeySet();

  /** Records a value of {@code struct} that names only the members at {@code namedIndexes}. */
  public void recordStruct(StructType struct, int[] namedIndexes) {
    boolean[] isNamed = new boolean[struct.fields().size()];
    for (int index : namedIndexes) {
      isNamed[index] = true;
    }
    for (int index = 0; index < isNamed.length; index++) {
      (isNamed[index] ? namedIds : omittedIds).add(struct.fields().get(index).id());
    }
  }

  /** Returns whether at least one value names {@code member}. */
  public boolean isNamed(Field member) {
    return namedIds.contains(member.id());
  }

  /** Returns whether at least one struct that is not null omits {@code member}. */
  public boolean isOmitted(Field member) {
    return omittedIds.contains(member.id());
  }
}
