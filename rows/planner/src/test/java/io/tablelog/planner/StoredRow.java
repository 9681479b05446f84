package io.tablelog.planner;

import org.jspecify.annotations.Nullable;

/** A row with its id and the version of its last update, which are null where they are unknown. */
record StoredRow(Row row, @Nullable Long rowId, @Nullable Long version) {}
