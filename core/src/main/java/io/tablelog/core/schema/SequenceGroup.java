package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;
import java.util.List;

/**
 * Columns whose changes are ordered by a sequence column of their own, so that a job which owns
 * them is never late because of another job's upserts.
 *
 * @param fieldIds top-level columns, without the sequence column
 */
public record SequenceGroup(int sequenceFieldId, List<Integer> fieldIds) implements Serializable {
  public SequenceGroup {
    fieldIds = List.copyOf(fieldIds);
    checkArgument(!fieldIds.isEmpty(), "A sequence group needs at least one column");
  }
}
