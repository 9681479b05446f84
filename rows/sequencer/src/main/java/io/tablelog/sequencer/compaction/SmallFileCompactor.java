package io.tablelog.sequencer.compaction;

import static java.util.stream.Collectors.groupingBy;

import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.SequencerFiles;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.sequencer.pipeline.CommitPipeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Starts merges of the {@link SequencerFiles} of a pipeline's current lease. Confined to the
 * pipeline's loop.
 */
public final class SmallFileCompactor {
  /** A merge of large files must not hold up those of the smallest. */
  private static final int MAX_RUNNING_COUNT = 3;

  /** These limit one entry, so that it can be chained, and its successors need not wait long. */
  private static final int MAX_INPUT_COUNT = 600;

  private static final long MAX_INPUT_BYTE_COUNT = 2 * SequencerFiles.MAX_BYTE_COUNT;

  private final CommitPipeline pipeline;
  private final Table table;
  private final WriterOptions writerOptions;
  private final KeyIndex index;

  /** The partitions that have got files since they were last planned. */
  private final Set<Partition> changedPartitions = new HashSet<>();

  /** The inputs of running merges, and of those that have failed or are not followed yet. */
  private final Set<String> claimedPaths = new HashSet<>();

  private int runningCount;

  public SmallFileCompactor(
      CommitPipeline pipeline, Table table, WriterOptions writerOptions, KeyIndex index) {
    this.pipeline = pipeline;
    this.table = table;
    this.writerOptions = writerOptions;
    this.index = index;
  }

  /** Records the files that an entry has added or changed. */
  public void recordFiles(List<DataFile> addedFiles) {
    addedFiles.forEach(file -> changedPartitions.add(file.getPartition()));
  }

  public void startMerges() {
    TableDefinition definition = pipeline.findDefinition().orElse(null);
    if (changedPartitions.isEmpty() || runningCount == MAX_RUNNING_COUNT || definition == null) {
      return;
    }
    if (!TableProperties.allowsMaintenance(definition)
        || !TableProperties.allowsDeletionVectors(definition)) {
      changedPartitions.clear();
      return;
    }
    Map<Partition, List<DataFile>> candidates =
        pipeline.listCommittedFiles(changedPartitions::contains).stream()
            .filter(file -> SequencerFiles.isMergeable(file, definition))
            .filter(file -> !claimedPaths.contains(file.getPhysicalPath()))
            .filter(pipeline::hasCurrentLease)
            .collect(groupingBy(DataFile::getPartition));
    changedPartitions.clear();
    List<List<DataFile>> groups = new ArrayList<>();
    int inputCount = 0;
    long byteCount = 0;
    for (Map.Entry<Partition, List<DataFile>> partition : candidates.entrySet()) {
      List<DataFile> inputs = SequencerFiles.selectMerge(partition.getValue(), MAX_INPUT_COUNT);
      if (inputs.isEmpty()) {
        continue;
      }
      inputCount += inputs.size();
      byteCount += FileGroups.sumByteCounts(inputs);
      if (groups.isEmpty()
          || (inputCount <= MAX_INPUT_COUNT && byteCount <= MAX_INPUT_BYTE_COUNT)) {
        groups.add(inputs);
      } else {
        changedPartitions.add(partition.getKey());
      }
    }
    if (!groups.isEmpty()) {
      startMerge(definition, groups);
    }
  }

  private void startMerge(TableDefinition definition, List<List<DataFile>> groups) {
    List<String> paths =
        groups.stream().flatMap(List::stream).map(DataFile::getPhysicalPath).toList();
    claimedPaths.addAll(paths);
    runningCount++;
    MergeOperation merge = new MergeOperation(table, definition, writerOptions, index, groups);
    var unused = pipeline.addOperation(merge);
    pipeline
        .getLoop()
        .observeOutcome(
            merge.completion,
            (result, failure) -> {
              runningCount--;
              // A committed merge's inputs stay listed until its entry is followed. Those of a
              // failed one go to the maintenance workers, which isolate an unreadable file.
              pipeline
                  .getLoop()
                  .scheduleTask(SequencerFiles.MAX_AGE, () -> paths.forEach(claimedPaths::remove));
            });
  }
}
