package io.tablelog.verification;

import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.OpenTypedLease;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Retention;
import io.tablelog.verification.ReferenceModel.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks leases, retention and metadata in use, and checks every decision and every deletion. */
final class ProtectionModel {
  private static final class Lease {
    long timeoutNanos;
    long pinnedVersion = Long.MAX_VALUE;
    long renewedNanos;
  }

  /** No cleaner may expire a version sooner than this after it was superseded. */
  Duration minimumRetention = Duration.ZERO;

  /** The part of its timeout for which a lease must have gone unrenewed before it is expired. */
  double minimumLeaseAgeRatio = 1;

  private final EventLoop loop;
  private final Map<String, Long> inputVersions = new HashMap<>();
  private final StoredTable stored;
  private final List<Version> versions;
  private final Map<Long, Lease> openLeases = new HashMap<>();

  /** For each staged part, the log object that named it. */
  private final Map<String, Long> stagingSequences = new HashMap<>();

  /** For each checkpoint object, the log object that superseded its last checkpoint. */
  private final Map<String, Long> supersedingSequences = new HashMap<>();

  private final Map<String, ExportModel> exportsByDirectory;

  private List<String> checkpointKeys = List.of();
  private Retention retention = Retention.getDefaultInstance();
  private final Set<Long> openedLeaseIds = new HashSet<>();
  private long keptLeaseId;
  private final Set<String> committedPaths = new HashSet<>();
  private Baseline baseline = Baseline.getDefaultInstance();

  ProtectionModel(EventLoop loop, StoredTable stored, List<Version> versions) {
    this.loop = loop;
    this.stored = stored;
    this.versions = versions;
    exportsByDirectory =
        Map.of("v2", new ExportModel(loop, stored), "v3", new ExportModel(loop, stored));
  }

  long getOldestRetainedVersion() {
    return Math.max(1, retention.getVersion());
  }

  int countExports() {
    return exportsByDirectory.values().stream().mapToInt(ExportModel::getGeneration).sum();
  }

  boolean isLeaseOpen(long leaseId) {
    return openLeases.containsKey(leaseId);
  }

  int countOpenLeases() {
    return openLeases.size();
  }

  /** Returns the keys of the current checkpoint, the manifest first. */
  List<String> getCheckpointKeys() {
    return checkpointKeys;
  }

  List<String> listAllCheckpointKeys() {
    return List.copyOf(supersedingSequences.keySet());
  }

  void applyRecord(long sequence, LogRecord record) {
    switch (record.getKindCase()) {
      case ENTRY -> applyEntry(sequence, record.getEntry());
      case OPEN_LEASE -> openLease(record.getOpenLease(), openedLeaseIds.size() + 1L);
      case OPEN_TYPED_LEASE -> openTypedLease(record.getOpenTypedLease());
      case RENEW_LEASE -> applyRenewal(record.getRenewLease());
      case CLOSE_LEASE -> closeLease(record.getCloseLease());
      case PUBLISH_CHECKPOINT -> publishCheckpoint(sequence, record.getPublishCheckpoint());
      case PUBLISH_EXPORT -> publishExport(record.getPublishExport());
      case KEEP_LEASE -> keptLeaseId = record.getKeepLease().getLeaseId();
      case RETAIN -> applyRetention(record.getRetain());
      case PUBLISH_BASELINE -> publishBaseline(record.getPublishBaseline());
      default -> {}
    }
  }

  void checkAddition(String path) {
    if (path.startsWith("data/")) {
      renewLease(parseLeaseId(path));
      committedPaths.add(path);
    }
  }

  /** From now on, the input is protected only until {@code version} expires. */
  void consumeInput(long leaseId, long uploadNumber, long version) {
    inputVersions.put("data/" + leaseId + "/" + uploadNumber, version);
  }

  void checkDeletion(String key) {
    loop.traceEvent(() -> "delete " + key);
    String protector = findProtector(key);
    loop.checkInvariant(
        protector.isEmpty(), "P5: a deleted object is protected by " + protector, key);
  }

  /** Returns what protects {@code key} from deletion, or the empty string for garbage. */
  String findProtector(String key) {
    if (key.startsWith("export/")) {
      ExportModel exports = exportsByDirectory.get(key.split("/")[1]);
      return exports.protectsKey(key, openLeases.keySet(), retention.getVersion())
          ? "an export"
          : "";
    }

    if (!key.startsWith("data/") && !key.startsWith("metadata/") && !key.startsWith("baseline/")) {
      return "the protocol";
    }
    long leaseId = parseLeaseId(key);
    String stagedKey = key.replaceFirst("\\..*", "");
    boolean isCommitted =
        committedPaths.contains(key)
            || stagingSequences.containsKey(stagedKey)
            || inputVersions.getOrDefault(key.substring(0, key.lastIndexOf('/')), Long.MAX_VALUE)
                <= retention.getVersion();
    if (!isCommitted && (!openedLeaseIds.contains(leaseId) || openLeases.containsKey(leaseId))) {
      return "an open lease";
    }
    if (key.startsWith("baseline/")) {
      return leaseId == baseline.getLeaseId() ? "the current baseline" : "";
    }
    if (stagingSequences.containsKey(stagedKey)) {
      boolean isRedacted =
          stored.readLogObject(stagingSequences.get(stagedKey)).body().hasRedaction();
      return isRedacted && key.equals(stagedKey) ? "" : "a log entry";
    }
    long supersedingSequence = supersedingSequences.getOrDefault(key, -1L);
    if (supersedingSequence >= retention.getSequence()
        && supersedingSequence > baseline.getFirstCheckpointSequence()) {
      return "the checkpoint of a retained version";
    }
    return versions.subList((int) retention.getVersion(), versions.size()).stream()
            .anyMatch(version -> version.usesObject(key))
        ? "a retained version"
        : "";
  }

  private void applyEntry(long sequence, Entry entry) {
    DataChange change = entry.getData();
    for (FileSet files : List.of(change.getAdded(), change.getRemoved())) {
      files.getPartsList().forEach(part -> stagingSequences.put(part.getKey(), sequence));
      files.getPartsList().forEach(part -> renewLease(parseLeaseId(part.getKey())));
    }
    if (change.getKind() == DataChange.Kind.RESTORE) {
      loop.checkInvariant(
          change.getRestoredVersion() >= retention.getVersion(),
          "an expired version was restored",
          change.getRestoredVersion());
    }
    if (change.getTransactionLeaseId() != 0) {
      renewLease(change.getTransactionLeaseId());
      openLeases.remove(change.getTransactionLeaseId());
    }
    if (entry.hasDrop()) {
      openLeases.keySet().retainAll(Set.of(keptLeaseId));
      keptLeaseId = 0;
      exportsByDirectory.values().forEach(ExportModel::applyDrop);
    }
  }

  private void openTypedLease(OpenTypedLease open) {
    long leaseId = computeScatteredId(openedLeaseIds.size() + 1L);
    openLease(open.getLease(), leaseId);
    if (open.getHolder().getKind() == LeaseHolder.Kind.EXPORT) {
      exportsByDirectory.values().forEach(exports -> exports.openLease(leaseId));
    }
  }

  private void publishExport(ExportReference export) {
    loop.checkInvariant(
        !export.hasRoot()
            || versions.get((int) export.getVersion()).incarnation()
                == versions.get(versions.size() - 1).incarnation(),
        "an export of a dropped table was published",
        export.getVersion());
    exportsByDirectory.get("v" + export.getIcebergFormat()).publishExport(export);
  }

  private void openLease(OpenLease open, long leaseId) {
    Lease lease = new Lease();
    lease.timeoutNanos = Duration.ofMillis(open.getTimeoutMs()).toNanos();
    lease.renewedNanos = loop.getNanoTime();
    if (open.getPinsVersion()) {
      lease.pinnedVersion = versions.size() - 1L;
    }
    loop.checkInvariant(openedLeaseIds.add(leaseId), "a lease id was reused", leaseId);
    openLeases.put(leaseId, lease);
  }

  private void applyRenewal(RenewLease renewal) {
    renewLease(renewal.getLeaseId());
    Lease lease = openLeases.get(renewal.getLeaseId());
    if (lease != null && renewal.hasEarlierPinnedVersion()) {
      long version = Math.max(renewal.getEarlierPinnedVersion(), retention.getVersion());
      lease.pinnedVersion = Math.min(lease.pinnedVersion, version);
    }
  }

  void renewLease(long leaseId) {
    Lease lease = openLeases.get(leaseId);
    loop.checkInvariant(lease != null, "a record uses a closed lease", leaseId);
    if (lease != null) {
      lease.renewedNanos = loop.getNanoTime();
    }
  }

  private void closeLease(CloseLease close) {
    Lease lease = openLeases.remove(close.getLeaseId());
    loop.checkInvariant(lease != null, "a lease was closed twice", close.getLeaseId());
    if (lease != null && close.hasExpiredRenewalCount()) {
      loop.checkInvariant(
          loop.getNanoTime() - lease.renewedNanos >= lease.timeoutNanos * minimumLeaseAgeRatio,
          "P5: a lease was expired before its timeout",
          close.getLeaseId());
    }
  }

  private void publishCheckpoint(long sequence, PublishCheckpoint publication) {
    checkpointKeys.forEach(key -> supersedingSequences.put(key, sequence));
    checkpointKeys = stored.listCheckpointKeys(publication.getCheckpoint());
    for (String key : checkpointKeys) {
      Long superseding = supersedingSequences.put(key, Long.MAX_VALUE);
      loop.checkInvariant(
          superseding == null || superseding == sequence,
          "a checkpoint uses a part of a superseded one",
          key);
    }
    long leaseId = parseLeaseId(checkpointKeys.get(0));
    renewLease(leaseId);
    openLeases.remove(leaseId);
  }

  private void publishBaseline(Baseline published) {
    baseline = published;
    renewLease(published.getLeaseId());
    openLeases.remove(published.getLeaseId());
  }

  private void applyRetention(Retention decision) {
    long version = decision.getVersion();
    loop.checkInvariant(version > retention.getVersion(), "retention moved backward", version);
    loop.checkInvariant(
        openLeases.values().stream().allMatch(lease -> lease.pinnedVersion >= version),
        "P5: retention passed a pinned version",
        version);
    loop.checkInvariant(
        loop.getNanoTime() - versions.get((int) version).commitNanos()
            >= minimumRetention.toNanos(),
        "P5: a version was expired before the retention period",
        version);
    retention = decision;
  }

  private static long computeScatteredId(long ordinal) {
    return Long.parseLong("%d%d".formatted(100 + (377 * ordinal) % 610, ordinal));
  }

  private static long parseLeaseId(String key) {
    return Long.parseLong(key.split("/")[1]);
  }
}
