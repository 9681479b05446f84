package io.tablelog.verification;

import com.google.common.collect.Sets;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.schema.TableProperties;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that a release of format version 1 can replay the log up to the upgrade, and no further.
 */
final class FormatModel {
  private static final Set<String> DEFAULT_FEATURES =
      TableFormats.DEFAULT_FEATURES.stream()
          .map(FormatFeature::getStoredName)
          .collect(Collectors.toSet());

  private final EventLoop loop;
  private final Set<String> readerFeatures = new HashSet<>();
  private final Set<String> writerFeatures = new HashSet<>();
  private final Set<String> usedWriterFeatures = new HashSet<>();

  /** The last version that was committed in format version 1. */
  private long lastOldVersion = Long.MAX_VALUE;

  FormatModel(EventLoop loop) {
    this.loop = loop;
  }

  boolean isUpgraded() {
    return lastOldVersion != Long.MAX_VALUE;
  }

  boolean isAfterUpgrade(long version) {
    return version > lastOldVersion;
  }

  void applyRecord(LogRecord record, long headVersion) {
    List<String> addedFeatures = record.getUpgradeFormat().getReaderFeaturesList();
    List<String> addedWriterFeatures = record.getUpgradeFormat().getWriterFeaturesList();
    if (record.hasUpgradeFormat()) {
      // An upgrade names all default features, of which the table may have some.
      loop.checkInvariant(
          Stream.concat(addedFeatures.stream(), addedWriterFeatures.stream())
              .filter(feature -> !DEFAULT_FEATURES.contains(feature))
              .noneMatch(Sets.union(readerFeatures, writerFeatures)::contains),
          "a feature was added twice",
          record.getUpgradeFormat());
      boolean addsFeature =
          Stream.of(
                  readerFeatures.addAll(addedFeatures), writerFeatures.addAll(addedWriterFeatures))
              .anyMatch(isAdded -> isAdded);
      loop.checkInvariant(
          addsFeature || !isUpgraded(), "the table was upgraded twice", record.getUpgradeFormat());
      loop.checkInvariant(
          isUpgraded() || DEFAULT_FEATURES.containsAll(Sets.union(readerFeatures, writerFeatures)),
          "a feature was added before the upgrade",
          record.getUpgradeFormat());
      addedWriterFeatures.stream()
          .filter(DEFAULT_FEATURES::contains)
          .forEach(usedWriterFeatures::add);
      lastOldVersion = Math.min(lastOldVersion, headVersion);
    }
    if (record.getRenewLease().hasEarlierPinnedVersion()) {
      usedWriterFeatures.add("earlier-pins");
    }
    loop.checkInvariant(
        !record.hasEntry() || record.getEntry().hasDrop() || !usedWriterFeatures.contains("fence"),
        "an entry other than a drop follows the fence",
        headVersion);
    loop.checkInvariant(
        !record.hasFence() || usedWriterFeatures.add("fence"), "the table was fenced twice");
    recordUsedFeatures(record.getEntry().getCreate());
    recordUsedFeatures(record.getEntry().getAlter().getDefinition());
    loop.checkInvariant(
        record.getEntry().getMembersCount() == 0 || readerFeatures.contains("batch-groups"),
        "a group precedes its feature");
    loop.checkInvariant(
        readerFeatures.contains("vector-parts")
            || FileList.fromBytes(record.getEntry().getData().getAdded().getInlineFiles()).stream()
                .allMatch(file -> file.listVectorParts().size() <= 1),
        "a vector of several parts precedes its feature");
    loop.checkInvariant(
        readerFeatures.contains("added-positions")
            || !usesAddedPositions(record.getEntry().getData()),
        "added positions, or several runs of staged parts, precede their feature");
    boolean hasOldKind =
        record.getKindCase().getNumber() <= LogRecord.RECORD_CLEANUP_FIELD_NUMBER
            && record.getEntry().getChangeCase().getNumber() <= Entry.DROP_FIELD_NUMBER;
    loop.checkInvariant(
        isUpgraded() ? !record.hasOpenLease() : hasOldKind,
        "a record belongs to another format version",
        record.getKindCase());
  }

  /** Checks an object whose records have been applied. */
  void checkObject(LogObject object) {
    loop.checkInvariant(
        object.getFormatVersion() == (isUpgraded() ? 2 : 0)
            && object.getReaderFeaturesList().containsAll(readerFeatures),
        "a log object has the wrong format version",
        object.getSequence());
    loop.checkInvariant(
        writerFeatures.equals(usedWriterFeatures),
        "the writer features differ from those that the records have used",
        writerFeatures,
        usedWriterFeatures);
  }

  /** A restore may add a file whose statistics were lost with a baseline. */
  private static boolean usesAddedPositions(DataChange change) {
    return !FileSets.hasOneRun(change.getAdded())
        || !FileSets.hasOneRun(change.getRemoved())
        || (change.getKind() != DataChange.Kind.RESTORE
            && FileList.fromBytes(change.getAdded().getInlineFiles()).stream()
                .anyMatch(DataFile::inheritsStatistics));
  }

  private void recordUsedFeatures(TableDefinitionProto definition) {
    if (definition.hasPrimaryKey()) {
      usedWriterFeatures.add("primary-keys");
    }
    if (TableProperties.requiresBatchId(definition)) {
      usedWriterFeatures.add("required-batch-ids");
    }
  }
}
