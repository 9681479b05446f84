package io.tablelog.cli.table;

import io.tablelog.core.file.RowCounts;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The changed rows of a commit or a batch. All counts are null if they are unknown. */
public record RowCountsView(
    @Nullable Long insertedRowCount,
    @Nullable Long updatedRowCount,
    @Nullable Long deletedRowCount,
    @Nullable Long ignoredRowCount) {
  public static RowCountsView describeCounts(Optional<RowCounts> counts) {
    return new RowCountsView(
        counts.map(RowCounts::insertedRowCount).orElse(null),
        counts.map(RowCounts::updatedRowCount).orElse(null),
        counts.map(RowCounts::deletedRowCount).orElse(null),
        counts.map(RowCounts::ignoredRowCount).orElse(null));
  }
}
