package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import com.google.common.primitives.Longs;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.ErasureProgress;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import org.jspecify.annotations.Nullable;

/** The part of {@link RecordRules} that concerns the baseline. */
final class ErasureRules {
  private ErasureRules() {}

  /**
   * The entries up to the baseline have lost what a conflict check compares. Files that were copied
   * from an earlier version without a pin may hold values that have been erased since.
   */
  static @Nullable Refusal checkReadVersion(
      CommitRequest request, LoadedCommit commit, TableHeaderOrBuilder header) {
    long firstReadVersion = commit.record().getEntry().getData().getFirstReadVersion();
    long oldestVersion =
        firstReadVersion == 0
            ? request.getReadVersion()
            : Math.min(firstReadVersion, request.getReadVersion());
    return !commit.readSet().isEmpty()
            && oldestVersion < header.getErasure().getBaseline().getVersion()
        ? RecordRules.refuseExpiredVersion(oldestVersion)
        : null;
  }

  static @Nullable Refusal checkBaseline(
      Baseline baseline, TableHeaderOrBuilder header, long headSequence) {
    Baseline current = header.getErasure().getBaseline();
    if (LogReader.BASELINE_ORDER.compare(baseline, current) <= 0
        || baseline.getFirstCheckpointSequence() < current.getFirstCheckpointSequence()) {
      return Refusals.createRefusal(
          Refusal.Reason.SUPERSEDED,
          "The current baseline is at sequence=%d",
          current.getSequence());
    }
    requireCondition(
        baseline.getErasedVersion() <= baseline.getVersion()
            && baseline.getVersion() <= Math.max(1, header.getRetention().getVersion()),
        "A baseline of version=%d would erase retained versions",
        baseline.getVersion());
    requireCondition(
        baseline.getSequence() < header.getCheckpoint().getSequence()
            && baseline.getFirstCheckpointSequence() <= headSequence,
        "A baseline of sequence=%d needs a later checkpoint",
        baseline.getSequence());
    requireCondition(
        baseline.getManifest().getKey().startsWith(Baselines.getKeyPrefix(baseline.getLeaseId())),
        "The manifest of a baseline must be under its leaseId=%d",
        baseline.getLeaseId());
    return null;
  }

  static @Nullable Refusal checkProgress(ErasureProgress progress, TableHeaderOrBuilder header) {
    requireCondition(
        Longs.max(
                progress.getSweptSequence(),
                progress.getCompactedSequence(),
                progress.getRedactedSequence())
            <= header.getErasure().getBaseline().getSequence(),
        "The erasure progress is ahead of the baseline");
    return null;
  }
}
