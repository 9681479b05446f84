package io.tablelog.kafka;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What one record does to a keyed table, and what must hold for that to be right. */
sealed interface Change {
  /** Returns whether a value is only known from the earlier changes of the key. */
  default boolean keepsStoredValues() {
    return false;
  }

  /** Why an update without an old image may have changed the table's key. */
  enum KeyChange {
    NONE,
    OUTSIDE_RECORD_KEY,
    UNDECLARED_IDENTITY
  }

  /**
   * Sets the columns that {@code row} names.
   *
   * @param placeholderColumns omitted from {@code row}, and unknown unless the table has the row
   * @param ambiguousNullColumns null in {@code row}, but the source may have kept their values
   * @param isUpdate whether the source had the row before, even if the table lacks it
   * @param keyChange whether the row may have had another key, which the record lacks
   * @param oldKeyDelete the delete of the row's former key
   */
  record Upsert(
      Row row,
      BitSet placeholderColumns,
      BitSet ambiguousNullColumns,
      boolean isUpdate,
      KeyChange keyChange,
      @Nullable Delete oldKeyDelete)
      implements Change {
    @Override
    public boolean keepsStoredValues() {
      return !placeholderColumns.isEmpty() || !ambiguousNullColumns.isEmpty();
    }

    boolean dependsOnStoredRow() {
      return keyChange != KeyChange.NONE || keepsStoredValues();
    }
  }

  /**
   * Deletes {@code key}.
   *
   * @param expectedRow present if Debezium may have substituted a value of the key; the stored row
   *     must then exist, and have these values
   * @param mayBeSerialized whether the row must exist because the key may be unparsed text instead
   */
  record Delete(Row key, @Nullable Row expectedRow, boolean mayBeSerialized) implements Change {
    Delete(Row key, @Nullable Row expectedRow) {
      this(key, expectedRow, /* mayBeSerialized= */ false);
    }
  }

  /** A tombstone that names only a part of the key, so that the table must have no such row. */
  record PartialDelete(Row partialKey) implements Change {}
}
