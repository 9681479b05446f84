package io.tablelog.verification;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.testing.ObjectText;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks each baseline and each overwrite of the log, and searches the store for erased values. */
final class ErasureModel {
  /** A fault that overwrites a pack also removes the trailer that keeps late packs out. */
  boolean hasDamagedPack;

  private final EventLoop loop;
  private final SimulatedStorage storage;
  private final StoredTable stored;
  private final List<ReferenceModel.Version> versions;

  /** For each log object, what its redaction must keep. */
  private final List<List<Object>> permanentContents = new ArrayList<>();

  private long retentionVersion = 1;
  private long baselineSequence;
  private boolean hasLostBaseline;
  private List<DataFile> filesWithLostStatistics = List.of();
  private int baselineVersion;
  private long sweptSequence;
  private int redactedCount;

  ErasureModel(
      EventLoop loop,
      SimulatedStorage storage,
      StoredTable stored,
      List<ReferenceModel.Version> versions) {
    this.loop = loop;
    this.storage = storage;
    this.stored = stored;
    this.versions = versions;
  }

  int getBaselineVersion() {
    return baselineVersion;
  }

  int countRedactions() {
    return redactedCount;
  }

  /** Returns whether {@code file} redacts a file of {@code version} that the baseline lacks. */
  boolean isErasedFileOf(ReferenceModel.Version version, DataFile file) {
    FileRows original = version.files().get(file.getPhysicalPath());
    return original != null
        && version.number() < baselineVersion
        && !versions.get(baselineVersion).getPaths().contains(file.getPhysicalPath())
        && FileRedaction.redactFile(original.file()).compareTo(file) == 0;
  }

  void applyObject(LogFile file) {
    permanentContents.add(listPermanentContent(file));
    for (LogRecord record : file.body().getRecordsList()) {
      retentionVersion = Math.max(retentionVersion, record.getRetain().getVersion());
      sweptSequence = Math.max(sweptSequence, record.getRecordErasure().getSweptSequence());
      if (record.hasPublishBaseline()) {
        checkBaseline(record.getPublishBaseline());
      }
    }
  }

  /** Checks a write that replaced {@code key}, or that created any key but a log object's. */
  void checkWrite(String key) {
    if (key.startsWith("log_pack_")) {
      loop.checkInvariant(
          hasDamagedPack
              || stored.listPackedSequences(key).stream()
                  .allMatch(sequence -> sequence > sweptSequence),
          "erasure: a late pack brought an object back",
          key);
    } else if (key.matches("log/\\d+")) {
      int sequence = Integer.parseInt(key.substring("log/".length()));
      loop.traceEvent(() -> "redact " + key);
      redactedCount++;
      loop.checkInvariant(
          sequence <= baselineSequence, "erasure: an object after the baseline was replaced", key);
      checkRedaction(sequence);
    }
  }

  /** Checks that no object has a row, a partition value or a predicate that the head lacks. */
  void checkErasure() {
    ReferenceModel.Version head = Iterables.getLast(versions);
    // A sort key holds the partition values, and starts every description that has statistics.
    Set<String> erasedSortKeys =
        versions.stream()
            .flatMap(version -> version.files().values().stream())
            .map(FileRows::file)
            .distinct()
            .filter(file -> !head.getPaths().contains(file.getPhysicalPath()))
            .map(file -> ObjectText.toText(file.getSortKey()))
            .collect(Collectors.toSet());
    for (String key : storage.listKeys(StoredTable.PREFIX)) {
      String text = ObjectText.decodeObject(stored.readBytes(key));
      loop.checkInvariant(
          erasedSortKeys.stream().noneMatch(text::contains),
          "erasure: an object describes a removed file",
          key);
    }
    for (long sequence = 1; sequence <= permanentContents.size(); sequence++) {
      loop.checkInvariant(
          stored.readLogObject(sequence).body().getRecordsList().stream()
              .noneMatch(record -> record.getRenewLease().toString().contains("field_id")),
          "erasure: a log object has a predicate",
          sequence);
    }
  }

  /** Allows later baselines to lack the statistics that only the lost one held. */
  void recordBaselineLoss() {
    hasLostBaseline = true;
  }

  private void checkBaseline(Baseline baseline) {
    baselineSequence = baseline.getSequence();
    long number = stored.readLogObject(baselineSequence).body().getVersion();
    loop.checkInvariant(
        number <= retentionVersion, "erasure: the baseline passed a retained version", number);
    ReferenceModel.Version version = versions.get((int) number);
    baselineVersion = (int) number;
    List<DataFile> files = stored.readBaseline(baseline);
    loop.checkInvariant(
        files.size() == version.files().size()
            && files.stream()
                .allMatch(
                    file ->
                        version.hasFile(file)
                            && (!file.omitsStatistics() || mayHaveLostStatistics(file))),
        "erasure: the baseline differs from its version",
        number);
    filesWithLostStatistics = files.stream().filter(DataFile::omitsStatistics).toList();
  }

  /** The checkpoint from which a repair starts has the statistics of each file that stayed live. */
  private boolean mayHaveLostStatistics(DataFile file) {
    return filesWithLostStatistics.contains(file)
        || (hasLostBaseline
            && versions.stream().skip(baselineVersion).anyMatch(later -> !later.hasFile(file)));
  }

  private void checkRedaction(int sequence) {
    try {
      loop.checkInvariant(
          listPermanentContent(stored.readLogObject(sequence))
              .equals(permanentContents.get(sequence - 1)),
          "erasure: a redaction changed what it must keep",
          sequence);
    } catch (RuntimeException failure) {
      loop.reportViolation("erasure: redacted object " + sequence + " is unreadable", failure);
    }
  }

  private List<Object> listPermanentContent(LogFile file) {
    LogObject object = file.body();
    List<Object> content =
        Lists.newArrayList(
            file.checksum(),
            object.getAttemptId(),
            object.getTimestampMs(),
            object.getInboxReceiptsList(),
            object.getRecordsCount());
    for (Entry entry : file.getEntries()) {
      content.addAll(List.of(entry.getVersion(), entry.getBatch(), entry.getSourceId()));
      for (GroupMember member : entry.getMembersList()) {
        String name = member.getOperation().replaceFirst(":.*", "");
        content.add(object.hasRedaction() ? member : member.toBuilder().setOperation(name).build());
      }
      for (FileSet files : List.of(entry.getData().getAdded(), entry.getData().getRemoved())) {
        content.add(stored.readFiles(files).stream().map(DataFile::computeHash).sorted().toList());
      }
    }
    return content;
  }
}
