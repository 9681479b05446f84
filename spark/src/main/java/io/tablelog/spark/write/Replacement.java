package io.tablelog.spark.write;

import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.spark.read.RewriteScan;
import java.util.ArrayList;
import java.util.List;

/** The files that a write removes. */
interface Replacement {
  /** Adds the reads that the query plan may not show. */
  default void addReads(ReadSet reads) {}

  /** Returns a predicate that covers the files, as far as they are known before the write. */
  Predicate getScope();

  /** Runs after the commit has begun, and before the write's query. */
  default void prepareQuery() {}

  /**
   * Writes the rows of the removed files that must stay. It is called before {@link #findFiles}.
   */
  default List<DataFile> copySurvivingRows(RowJobs jobs) {
    return List.of();
  }

  /** Returns the files to remove, and records the reads that determine them. */
  List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles);

  /** The rows that match a predicate that selects whole files. */
  record MatchingFiles(Predicate predicate) implements Replacement {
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
  record WrittenPartitions() implements Replacement {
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

  /** The files whose rows a row-level operation has copied. */
  record ScannedFiles(RewriteScan scan) implements Replacement {
    @Override
    public void prepareQuery() {
      CopyOnWriteOperation.prepareSources(scan);
    }

    @Override
    public void addReads(ReadSet reads) {
      reads.addRead(scan.getVersion(), scan.getPredicate());
    }

    @Override
    public Predicate getScope() {
      return scan.getPredicate();
    }

    @Override
    public List<DataFile> findFiles(Transaction transaction, List<DataFile> writtenFiles) {
      return scan.getFiles();
    }
  }
}
