package io.tablelog.sequencer.rules;

import io.tablelog.core.schema.Field;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows from the set of columns that an upsert names. Immutable. */
public final class UpsertShape {
  final BitSet columns;
  final List<ChangeRules.Group> groups;

  /** Whether it sets a column that the table's sequence column orders, apart from that one. */
  final boolean setsUngroupedValues;

  /** A required column without which it cannot insert a row. */
  final @Nullable Field missingColumn;

  UpsertShape(
      BitSet columns,
      List<ChangeRules.Group> groups,
      boolean setsUngroupedValues,
      @Nullable Field missingColumn) {
    this.columns = columns;
    this.groups = groups;
    this.setsUngroupedValues = setsUngroupedValues;
    this.missingColumn = missingColumn;
  }
}
