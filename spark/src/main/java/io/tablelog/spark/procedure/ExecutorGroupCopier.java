package io.tablelog.spark.procedure;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.Utils;

/** Copies each group of a compaction in a task of its own. */
record ExecutorGroupCopier(TableVersion head) implements Compactor.GroupCopier {
  @Override
  public List<FileCopy> copyGroups(
      Transaction transaction, List<List<DataFile>> groups, CompactionOptions options) {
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
    return copies.stream()
        .map(copy -> Utils.<FileCopy>deserialize(copy, FileCopy.class.getClassLoader()))
        .toList();
  }

  private static FileCopy copyGroup(
      TableFiles table, FileAllocator allocator, List<DataFile> group, CompactionOptions options) {
    return new FileCopier(
            table.createReader(),
            table.getObjectStore(),
            allocator::allocatePath,
            TableFiles.getWriterOptions().withTargetByteCount(options.targetByteCount()))
        .copyLiveRows(group, options.sortColumns());
  }
}
