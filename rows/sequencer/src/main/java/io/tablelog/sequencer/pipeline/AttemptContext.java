package io.tablelog.sequencer.pipeline;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import io.tablelog.client.FileAllocator;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.Transfers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An operation's view of the table. Before the operation has a position, that is the table after
 * all computed attempts. Its methods block, and are for the thread that runs the operation.
 */
public final class AttemptContext {
  /**
   * Files at the operation's position.
   *
   * @param version the committed version from which they derive
   * @param hasPredecessors whether uncommitted attempts precede, whose new files have no lineage
   */
  public record Files(List<DataFile> files, long version, boolean hasPredecessors) {}

  private final CommitPipeline pipeline;

  /** The loop changes these two fields only while the operation is not running. */
  @Nullable Step step;

  CompletableFuture<SequencedWrite> write;

  /** What the operation's last attempt has read. Confined to the loop. */
  @Nullable BoundPredicate reads;

  /** The oldest version whose rows the operation may have read, or 0. Confined to the loop. */
  long firstReadVersion;

  AttemptContext(CommitPipeline pipeline) {
    this.pipeline = pipeline;
    this.write = pipeline.beginWrite();
  }

  /** An alteration invalidates every attempt that has been computed. */
  public TableDefinition getDefinition() {
    return pipeline.follower.readFiles(null, LiveFiles::getDefinition);
  }

  /** Changes when the operation's earlier uploads have become unusable. */
  public FileAllocator getAllocator() {
    return Transfers.awaitResult(write).getFileAllocator();
  }

  /** Returns a store that also has the objects of all attempts, uploaded or not. */
  public PendingUploads createStore() {
    return pipeline.createStore();
  }

  public ReservedRowIds getReservedRowIds() {
    return pipeline.rowIds;
  }

  /** Returns all files of {@code scope}. A change to them invalidates the attempt. */
  public Files listFiles(FileScope scope) {
    return readFiles(
        scope,
        partition ->
            scope.predicate.mayMatch(
                DataFile.builder().setPath("any").setPartition(partition).build()),
        scope.predicate::mayMatch);
  }

  /**
   * Returns the current descriptions of {@code files}, without those that are gone or no longer
   * listed. A change to them invalidates the attempt.
   */
  public List<DataFile> findFiles(List<DataFile> files) {
    Set<Partition> partitions =
        files.stream().map(DataFile::getPartition).collect(toImmutableSet());
    Set<String> paths = files.stream().map(DataFile::getPhysicalPath).collect(toImmutableSet());
    return readFiles(null, partitions::contains, file -> paths.contains(file.getPhysicalPath()))
        .files();
  }

  private Files readFiles(
      @Nullable FileScope scope, Predicate<Partition> mayHoldFile, Predicate<DataFile> isRead) {
    record Selection(Map<String, DataFile> files, long version, boolean hasPredecessors) {}
    Selection selection =
        pipeline.follower.readFiles(
            scope,
            committed -> {
              firstReadVersion = firstReadVersion == 0 ? committed.getVersion() : firstReadVersion;
              if (step != null) {
                step.dependsOnFile = isRead;
              }
              return new Selection(
                  pipeline.order.selectFiles(mayHoldFile, step),
                  committed.getVersion(),
                  pipeline.order.steps.indexOf(step) > 0);
            });
    return new Files(
        selection.files().values().stream().filter(isRead).toList(),
        selection.version(),
        selection.hasPredecessors());
  }
}
