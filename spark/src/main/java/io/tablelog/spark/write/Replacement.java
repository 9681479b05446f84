package io.tablelog.spark.write;

import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.spark.convert.RowCondition;
import java.util.ArrayList;
import java.util.List;

/** The rows that an overwrite removes. */
sealed interface Replacement {

  /** Returns a predicate that covers the rows, as far as they are known before the write. */
  Predicate getScope();

  /** A replacement that reads no data file. */
  sealed interface WholeFiles extends Replacement {
    /** Returns the files to remove, and records the reads that determine them. */
    List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles);
  }

  /** The rows that match any condition. The row-change planner deletes them. */
  record MatchingRows(RowCondition condition, Predicate scope) implements Replacement {
    @Override
    public Predicate getScope() {
      return scope;
    }
  }

  /** The rows that match a predicate that selects whole files. */
  record MatchingFiles(Predicate predicate) implements WholeFiles {
    @Override
    public Predicate getScope() {
      return predicate;
    }

    @Override
    public List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles) {
      return transaction.scanFiles(predicate);
    }
  }

  /** The partitions that the write has rows for. */
  record WrittenPartitions() implements WholeFiles {
    @Override
    public Predicate getScope() {
      return Predicates.alwaysFalse();
    }

    @Override
    public List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles) {
      List<Field> fields = transaction.getDefinition().getPartitionFields();
      if (fields.isEmpty()) {
        // As in Delta Lake, the mode applies only to partitioned tables, even for an empty write.
        return transaction.scanFiles(Predicates.alwaysTrue());
      }
      return transaction.scanFiles(
          Predicates.or(
              writtenFiles.stream()
                  .map(DataFile::getPartition)
                  .distinct()
                  .map(partition -> createPredicate(fields, partition))
                  .toList()));
    }

    private static Predicate createPredicate(List<Field> fields, Partition partition) {
      List<Predicate> conjuncts = new ArrayList<>();
      for (Field field : fields) {
        Value value = partition.getValue(partition.indexOf(field.id()));
        conjuncts.add(
            value == null
                ? Predicates.isNull(field.name())
                : Predicates.equal(field.name(), value));
      }
      return Predicates.and(conjuncts);
    }
  }
}
