package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.RowLineage;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * The predicates with which compactors declare single files, so that they can share a partition. A
 * file is identified by its first row id, and dated by the version that added it. Files of format
 * version 1 have neither, so any declaration covers their whole partition.
 */
final class FileDeclarations {
  private static final int ROW_ID = RowLineage.ROW_ID.id();
  private static final int VERSION = RowLineage.UPDATE_VERSION.id();

  /** A larger group is declared as a range of ids, which bounds the size of the lease. */
  private static final int MAX_LISTED_FILE_COUNT = 128;

  private FileDeclarations() {}

  /**
   * Declares {@code groups}, and the files that their partitions get after {@code afterVersion}.
   */
  static BoundPredicate createDeclaration(
      Schema schema, List<FileGroup> groups, OptionalLong afterVersion) {
    BoundPredicate newFiles =
        afterVersion.isPresent()
            ? compareField(VERSION, Operator.GREATER_THAN, afterVersion.getAsLong())
            : BoundPredicate.ALWAYS_FALSE;
    return BoundPredicate.or(
        groups.stream()
            .map(
                group ->
                    BoundPredicate.and(
                        List.of(
                            PartitionPredicates.matchPartitions(
                                    schema, List.of(group.getPartition()))
                                .bindToSchema(schema),
                            BoundPredicate.or(List.of(matchFiles(group.files()), newFiles)))))
            .toList());
  }

  static boolean isFileDeclaration(BoundPredicate declaration) {
    return declaration.getFieldIds().contains(ROW_ID);
  }

  static boolean containsFile(BoundPredicate declaration, DataFile file) {
    if (declaration.equals(BoundPredicate.ALWAYS_FALSE)) {
      return false;
    }
    DataFile.Builder identity =
        DataFile.builder().setPath("any").setRowCount(1).setPartition(file.getPartition());
    file.getAttributes()
        .addedVersion()
        .ifPresent(version -> identity.addStatistics(describeValue(VERSION, version)));
    file.getAttributes()
        .firstRowId()
        .ifPresent(id -> identity.addStatistics(describeValue(ROW_ID, id)));
    return declaration.mayMatch(identity.build());
  }

  private static BoundPredicate matchFiles(List<DataFile> files) {
    List<Long> ids =
        files.stream().map(file -> file.getAttributes().firstRowId().orElse(0)).toList();
    return ids.size() <= MAX_LISTED_FILE_COUNT
        ? new BoundPredicate.In(
            ROW_ID,
            Lists.transform(ids, Value::ofLong),
            /* negated= */ false,
            /* floatingPoint= */ false)
        : BoundPredicate.and(
            List.of(
                compareField(ROW_ID, Operator.GREATER_THAN, Collections.min(ids) - 1),
                compareField(ROW_ID, Operator.LESS_THAN, Collections.max(ids) + 1)));
  }

  private static BoundPredicate compareField(int fieldId, Operator operator, long value) {
    return new BoundPredicate.Comparison(
        fieldId, operator, Value.ofLong(value), /* floatingPoint= */ false);
  }

  private static ColumnStatistics describeValue(int fieldId, long value) {
    return new ColumnStatistics(fieldId, 0, 0, Value.ofLong(value), Value.ofLong(value));
  }
}
