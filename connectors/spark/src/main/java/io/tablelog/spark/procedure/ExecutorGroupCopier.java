package io.tablelog.spark.procedure;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.FileGroup;
import io.tablelog.jobs.compaction.GroupCopier;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.Utils;

/** Copies each group of a compaction in a task of its own. */
record ExecutorGroupCopier(TableVersion head) implements GroupCopier {
  private static final long MIN_BATCH_BYTE_COUNT = 4L << 30;
  private static final long BATCH_BYTE_COUNT_PER_CORE = 300L << 20;

  @Override
  public long getBatchByteCount() {
    int coreCount = SparkSession.active().sparkContext().defaultParallelism();
    return Math.max(MIN_BATCH_BYTE_COUNT, coreCount * BATCH_BYTE_COUNT_PER_CORE);
  }

  @Override
  public List<FileCopy> copyGroups(
      Table unused, Transaction transaction, List<FileGroup> groups, CompactionOptions options) {
    TableFiles table = head.travelTo(transaction.getSnapshot()).getFiles();
    FileAllocator allocator = transaction.getFileAllocator();
    // A session may use Kryo for RDD elements, which cannot restore immutable lists.
    List<byte[]> copies =
        JavaSparkContext.fromSparkContext(SparkSession.active().sparkContext())
            .parallelize(groups.stream().map(Utils::serialize).toList(), groups.size())
            .map(
                group ->
                    Utils.serialize(
                        copyGroup(
                            table,
                            allocator,
                            Utils.deserialize(group, FileCopy.class.getClassLoader()),
                            options)))
            .collect();
    List<FileCopy> results =
        copies.stream()
            .map(copy -> Utils.<FileCopy>deserialize(copy, FileCopy.class.getClassLoader()))
            .toList();
    TaskUploads.checkUploads(
        table.getObjectStore(), results.stream().map(FileCopy::outputs).toList());
    return results;
  }

  private static FileCopy copyGroup(
      TableFiles table, FileAllocator allocator, FileGroup group, CompactionOptions options) {
    return new FileCopier(
            table.createReader(),
            table.getObjectStore(),
            allocator::allocatePath,
            TableFiles.getWriterOptions()
                .withTargetByteCount(group.computeOutputLimit(options.targetByteCount())))
        .copyLiveRows(group.files(), options.sortColumns(), 1);
  }
}
