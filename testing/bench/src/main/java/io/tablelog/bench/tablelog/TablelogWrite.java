package io.tablelog.bench.tablelog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What appends and transactions have in common. */
abstract class TablelogWrite implements PendingWrite {
  private final BenchSchema schema;

  TablelogWrite(BenchSchema schema) {
    this.schema = schema;
  }

  abstract FileAllocator getFileAllocator();

  abstract void addDataFiles(List<DataFile> files);

  abstract CompletableFuture<Committed> sendCommit(BatchId batch);

  @Override
  public List<String> addFiles(List<SyntheticFile> files) {
    FileAllocator allocator = getFileAllocator();
    List<String> paths = Stream.generate(allocator::allocatePath).limit(files.size()).toList();
    addDataFiles(
        IntStream.range(0, files.size())
            .mapToObj(index -> schema.createDataFile(paths.get(index), files.get(index)))
            .toList());
    return paths;
  }

  @Override
  public CompletableFuture<CommitAnswer> commitBatch(BatchName batch) {
    return Futures.recoverFailure(
        sendCommit(BatchId.of(batch.writerId(), batch.batchNumber()))
            .thenApply(
                committed ->
                    new CommitAnswer(
                        committed.duplicate()
                            ? CommitAnswer.Outcome.DUPLICATE
                            : CommitAnswer.Outcome.COMMITTED,
                        committed.version())),
        CommitRefusedException.class,
        refusal ->
            completedFuture(
                CommitAnswer.ofFailure(
                    refusal instanceof CommitConflictException
                        ? CommitAnswer.Outcome.CONFLICT
                        : CommitAnswer.Outcome.REFUSED)));
  }
}
