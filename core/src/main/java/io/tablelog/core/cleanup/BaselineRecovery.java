package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.LogPosition;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a baseline without its damaged predecessor, by undoing the entries between it and the
 * first usable checkpoint. A file that those entries removed keeps only the statistics of its
 * removal.
 */
record BaselineRecovery(CleanupContext context, TableState head) {
  /** Yields whether the baseline lacks an object or, with {@code readsParts}, has a corrupt one. */
  CompletableFuture<Boolean> isDamaged(boolean readsParts) {
    if (!getBaseline().hasManifest()) {
      return completedFuture(false);
    }
    PartStore parts = context.engine().getParts();
    CompletableFuture<Boolean> lacksPart =
        readsParts
            ? Baselines.verifyParts(getBaseline().getManifest(), parts).thenApply(unused -> false)
            : Baselines.readManifest(getBaseline().getManifest(), parts)
                .thenCompose(this::lacksPart);
    return Futures.recoverFailure(
        lacksPart, DamagedPartException.class, damage -> completedFuture(true));
  }

  /**
   * Writes the state after log object {@code sequence}, and yields its manifest. Fails with {@link
   * DamagedPartException} if only the damaged baseline held a part of that state.
   */
  CompletableFuture<PartReference> writeBaseline(long sequence, PartStore parts, long leaseId) {
    LogReader log = context.engine().getLog();
    List<Entry> entries = new ArrayList<>();
    return LogSearch.findFirst(
            log,
            head.getSequence(),
            object ->
                object.getSequence()
                        >= Math.max(sequence, getBaseline().getFirstCheckpointSequence())
                    && object.getCheckpoint().getSequence() >= getBaseline().getSequence())
        .thenCompose(
            laterSequence ->
                log.visitRange(sequence + 1, laterSequence, file -> addEntries(file, entries))
                    .thenCompose(unused -> log.readFile(sequence))
                    .thenCompose(
                        file ->
                            replayControlState(file)
                                .thenCompose(
                                    control ->
                                        context
                                            .engine()
                                            .runAtSequence(
                                                laterSequence,
                                                later ->
                                                    Baselines.writeBaseline(
                                                        new TableState(
                                                            LogPosition.of(file),
                                                            control,
                                                            undoEntries(later, entries),
                                                            later.base(),
                                                            later.tail()),
                                                        later.getVersion() + entries.size(),
                                                        parts,
                                                        leaseId)))));
  }

  private CompletableFuture<Boolean> lacksPart(CheckpointManifest manifest) {
    Map<String, Long> byteCountsByKey = new HashMap<>();
    manifest
        .getFiles()
        .getPartsList()
        .forEach(part -> byteCountsByKey.put(part.getKey(), part.getByteCount()));
    return Listings.visitRange(
            context.engine().getStore(),
            Baselines.getKeyPrefix(getBaseline().getLeaseId()),
            "",
            null,
            page ->
                page.forEach(object -> byteCountsByKey.remove(object.key(), object.byteCount())))
        .thenApply(unused -> !byteCountsByKey.isEmpty());
  }

  private CompletableFuture<Boolean> addEntries(LogFile file, List<Entry> entries) {
    if (file.body().hasRedaction()) {
      throw new RedactedLogException(file.getSequence());
    }
    if (file.getEntries().stream().anyMatch(Entry::hasDrop)) {
      throw createFailure("the files of a dropped table");
    }
    entries.addAll(file.getEntries());
    return completedFuture(true);
  }

  private static FileIndex undoEntries(TableState later, List<Entry> entries) {
    FileIndex files = later.files();
    long indexVersion = later.getVersion();
    for (Entry entry : Lists.reverse(entries)) {
      files =
          files.applyChange(
              ++indexVersion,
              /* added= */ entry.getData().getRemoved(),
              /* removed= */ entry.getData().getAdded());
    }
    return files;
  }

  private CompletableFuture<ControlState> replayControlState(LogFile last) {
    return replayWithoutDigests(context.engine().getLog(), last.getSequence())
        .thenApply(
            state -> {
              if (!state.matchesDigests(last.body())) {
                throw createFailure("the predicate of a lease");
              }
              return state;
            });
  }

  /** Yields the state after log object {@code sequence}, whose leases may lack their predicates. */
  static CompletableFuture<ControlState> replayWithoutDigests(LogReader log, long sequence) {
    ControlState[] state = {ControlState.EMPTY};
    return log.visitRange(
            1,
            sequence,
            file -> {
              state[0] =
                  StateTransition.replayWithoutDigests(
                      state[0], file.body().getPreviousChecksum(), file);
              return completedFuture(true);
            })
        .thenApply(unused -> state[0]);
  }

  private DamagedPartException createFailure(String lostState) {
    return new DamagedPartException(
        getBaseline().getManifest().getKey(), "no checkpoint holds " + lostState);
  }

  private Baseline getBaseline() {
    return head.getHeader().getErasure().getBaseline();
  }

  /** Returns the damage of a baseline that caused {@code failure}, if any. */
  static Optional<DamagedPartException> findDamage(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(DamagedPartException.class::isInstance)
        .map(DamagedPartException.class::cast)
        .filter(damage -> damage.getKey().startsWith(Baselines.KEY_PREFIX))
        .findFirst();
  }
}
