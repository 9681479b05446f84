package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.jobs.JobResult;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.sequencer.pipeline.Attempt;
import io.tablelog.sequencer.pipeline.AttemptContext;
import io.tablelog.sequencer.pipeline.Edits;
import io.tablelog.sequencer.pipeline.Operation;
import io.tablelog.sequencer.pipeline.PendingUploads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives an {@link AppendGroup} a position among the groups of upserts. It reads nothing, so it
 * leaves the pipeline instead of waiting for a delayed group.
 */
final class AppendOperation implements Operation {
  /** Yields empty if the group must be committed directly. */
  final CompletableFuture<Optional<JobResult>> result = new CompletableFuture<>();

  private final AppendGroup group;
  private final KeyIndex index;
  private @Nullable FileAllocator allocator;
  private @Nullable Attempt attempt;

  AppendOperation(AppendGroup group, KeyIndex index) {
    this.group = group;
    this.index = index;
  }

  @Override
  public void prepareAttempt(AttemptContext context) {
    var unused = writeFiles(context);
  }

  @Override
  public Result computeAttempt(AttemptContext context) {
    if (result.isDone()) {
      return Result.Deferred.NOTHING_TO_COMMIT;
    }
    checkArgument(
        context.getDefinition().equals(group.definition()), "The table has another definition");
    return new Result.Computed(writeFiles(context));
  }

  @Override
  public void recordCommit(Attempt committedAttempt, Committed committed, int attemptCount) {
    result.complete(
        Optional.of(
            JobResult.createResult(committed, committedAttempt.edits().added(), List.of(), 1)));
  }

  @Override
  public void recordRefusal(GroupRefusedException refusal) {
    result.completeExceptionally(refusal);
  }

  @Override
  public void recordFailure(Throwable failure) {
    result.completeExceptionally(failure);
  }

  @Override
  public boolean handleDelay(boolean isSent) {
    return !isSent && result.complete(Optional.empty());
  }

  @Override
  public String toString() {
    return "A group of %d appends".formatted(group.members().size());
  }

  private Attempt writeFiles(AttemptContext context) {
    FileAllocator current = context.getAllocator();
    if (attempt == null || !current.equals(allocator)) {
      PendingUploads store = context.createStore();
      List<DataFile> files =
          group.writeFiles(
              store, current, (file, content) -> index.addFile(group.definition(), file, content));
      allocator = current;
      attempt =
          new Attempt(
              new SequencedWrite.Content(
                  SmallAppends.OPERATION,
                  EntryPurpose.GENERAL,
                  group.members(),
                  /* reads= */ null,
                  group.createCheck()),
              new Edits(List.of(), files),
              store.getCompletion(),
              Map.of());
    }
    return attempt;
  }
}
