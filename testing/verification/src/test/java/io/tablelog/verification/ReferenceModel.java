package io.tablelog.verification;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.client.PreviousBatch;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The table as plain collections. It sees each log object at the instant of its creation, runs each
 * commit's transaction serially on the rows, and checks that the commit's files hold the result.
 */
final class ReferenceModel {
  /**
   * One committed version. {@code batch} is null for version 0.
   *
   * @param parentNumber the version that this one derives from: its predecessor, or the restored
   *     one
   */
  record Version(
      long number,
      long commitNanos,
      long incarnation,
      long definitionVersion,
      Map<String, FileRows> files,
      List<Row> rows,
      BatchId batch,
      String operation,
      long parentNumber,
      Intent intent) {
    /** Returns this version as the commit of one member of its group. */
    Version selectMember(BatchId member, Intent memberIntent) {
      return new Version(
          number,
          commitNanos,
          incarnation,
          definitionVersion,
          files,
          rows,
          member,
          memberIntent.operation,
          parentNumber,
          memberIntent);
    }

    Set<String> getPaths() {
      return files.keySet();
    }

    /** Returns whether {@code file} is live with the same vector and lineage. */
    boolean hasFile(DataFile file) {
      FileRows live = files.get(file.getPhysicalPath());
      return live != null && live.file().compareTo(file) == 0;
    }

    boolean usesObject(String key) {
      return key.endsWith(DeletionVector.PATH_SUFFIX)
          ? files.values().stream().anyMatch(live -> live.file().listObjectPaths().contains(key))
          : files.containsKey(key);
    }
  }

  /** What one commit request means. Its label travels in the entry's {@code operation}. */
  static final class Intent {
    final String operation;
    final String label;
    final UnaryOperator<List<Row>> transaction;
    boolean refused;
    boolean committed;

    /** The field id under which an append wrote the column "amount", or 0. */
    int amountFieldId;

    private Intent(String operation, int index, UnaryOperator<List<Row>> transaction) {
      this.operation = operation;
      this.label = operation + ": intent " + index;
      this.transaction = transaction;
    }
  }

  /** The timestamp of a log object, and the version after it. */
  private record Stamp(long timestampMs, long version) {}

  private record BatchKey(long incarnation, String writerId, long batchNumber) {}

  final ProtectionModel protection;
  final FormatModel format;
  final ErasureModel erasure;
  final GroupModel groups;
  private final EventLoop loop;
  private final StoredTable stored;
  private final FileModel fileModel;
  private final List<Version> versions =
      Lists.newArrayList(new Version(0, 0, 0, 0, Map.of(), List.of(), null, "", 0, null));
  private final Map<BatchKey, Version> versionsByBatch = new HashMap<>();
  private final Map<String, DataFile> descriptionsByPath = new HashMap<>();

  /** For an incarnation that replaced another, the first one of that chain of replacements. */
  private final Map<Long, Long> firstIncarnations = new HashMap<>();

  private final Map<String, Intent> intents = new HashMap<>();

  private final List<Version> memberCommits = new ArrayList<>();
  private final List<Stamp> stamps = new ArrayList<>();
  private final Set<Long> receiptIds = new HashSet<>();
  private long sequence;
  private final NavigableMap<Long, Integer> amountFieldIdsByVersion = new TreeMap<>();

  ReferenceModel(EventLoop loop, SimulatedStorage storage) {
    this.loop = loop;
    this.stored = new StoredTable(storage);
    this.protection = new ProtectionModel(loop, stored, versions);
    this.groups = new GroupModel(loop, protection);
    this.format = new FormatModel(loop);
    this.fileModel = new FileModel(loop, stored, protection, format);
    this.erasure = new ErasureModel(loop, storage, stored, versions);
    storage.overwriteListener = key -> erasure.checkWrite(StoredTable.removePrefix(key));
    storage.creationListener = this::handleCreation;
    storage.deletionListener = key -> protection.checkDeletion(StoredTable.removePrefix(key));
  }

  /** Registers a transaction, which maps all rows of the table to the rows after it. */
  Intent createIntent(String operation, UnaryOperator<List<Row>> transaction) {
    Intent intent = new Intent(operation, intents.size(), transaction);
    intents.put(intent.label, intent);
    return intent;
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the id of the field that has the name "amount" in version {@code number}. */
  int getAmountFieldId(long number) {
    return amountFieldIdsByVersion.floorEntry(number).getValue();
  }

  /** Returns whether version {@code number} is the create entry of a creation with files. */
  boolean precedesCreatedRows(long number) {
    Version version = getVersion(number);
    return version.incarnation() == number
        && (version.intent() != null || version.operation().equals("restore"));
  }

  int countReceipts() {
    return receiptIds.size();
  }

  Version getHead() {
    return Iterables.getLast(versions);
  }

  Version getVersion(long number) {
    loop.checkInvariant(number < versions.size(), "P2: the version is not in the log", number);
    return versions.get((int) Math.min(number, versions.size() - 1));
  }

  Version findVersionAt(long nanoTime) {
    return Iterables.find(
        Lists.reverse(versions), version -> version.commitNanos() <= nanoTime, versions.get(0));
  }

  long drawTimestampMs() {
    return loop.drawElement(stamps).timestampMs();
  }

  /** Returns the version after the last of {@code objectCount} objects stamped by that time. */
  long findStampedVersion(long timestampMs, long objectCount) {
    return stamps.stream()
        .limit(objectCount)
        .filter(stamp -> stamp.timestampMs() <= timestampMs)
        .mapToLong(Stamp::version)
        .max()
        .orElse(0);
  }

  /** Returns the version that holds the batch, or null. */
  Version findBatch(long incarnation, BatchId batch) {
    Version version =
        versionsByBatch.get(
            new BatchKey(getBatchScope(incarnation), batch.writerId(), batch.batchNumber()));
    // A creation is acknowledged with its data entry, which follows the create entry.
    return version != null && incarnation == 0 ? getVersion(version.number() + 1) : version;
  }

  /** Returns the highest batch number that the writer has committed, or -1. */
  long findLastBatchNumber(long incarnation, String writerId) {
    return versionsByBatch.keySet().stream()
        .filter(
            key ->
                key.incarnation() == getBatchScope(incarnation) && key.writerId().equals(writerId))
        .mapToLong(BatchKey::batchNumber)
        .max()
        .orElse(-1);
  }

  PreviousBatch findHighestBatch(long incarnation, String writerId) {
    long number = findLastBatchNumber(incarnation, writerId);
    return number < 0
        ? PreviousBatch.NONE
        : PreviousBatch.of(findBatch(incarnation, BatchId.of(writerId, number)).batch());
  }

  /** Returns the batches that groups have committed in {@code incarnation}. */
  List<BatchId> listMembers(long incarnation) {
    return memberCommits.stream()
        .filter(commit -> commit.incarnation() == incarnation)
        .map(Version::batch)
        .toList();
  }

  long getBatchScope(long incarnation) {
    return firstIncarnations.getOrDefault(incarnation, incarnation);
  }

  /** Returns whether version {@code number} derives from the commit {@code ancestorNumber}. */
  boolean derivesFrom(long number, long ancestorNumber) {
    long current = number;
    while (current > ancestorNumber) {
      current = getVersion(current).parentNumber();
    }
    return current == ancestorNumber;
  }

  DataFile recordDescription(DataFile file) {
    descriptionsByPath.put(file.getPhysicalPath(), file);
    return file;
  }

  /** Returns the description that the writer of {@code file} gave it. */
  DataFile getDescription(DataFile file) {
    return descriptionsByPath.get(file.getPhysicalPath());
  }

  private void handleCreation(String fullKey) {
    String key = StoredTable.removePrefix(fullKey);
    if (!key.startsWith("log/")) {
      erasure.checkWrite(key);
      return;
    }
    loop.checkInvariant(
        key.equals(LogFile.getKey(++sequence)), "the log has a hole or a repeat", key);
    try {
      LogFile file = stored.readLogObject(sequence);
      LogObject object = file.body();
      for (LogRecord record : object.getRecordsList()) {
        loop.traceEvent(() -> "log " + sequence + ": " + StoredTable.describeRecord(record));
        if (record.hasEntry()) {
          applyEntry(record.getEntry());
        }
        protection.applyRecord(sequence, record);
        format.applyRecord(record, getHead().number());
      }
      format.checkObject(object);
      erasure.applyObject(file);
      for (InboxReceipt receipt : object.getInboxReceiptsList()) {
        loop.checkInvariant(
            receiptIds.add(receipt.getRequestId()), "a stored request landed twice", sequence);
      }
      stamps.add(new Stamp(object.getTimestampMs(), getHead().number()));
    } catch (RuntimeException failure) {
      loop.reportViolation("P1: log object " + sequence + " names an unreadable object", failure);
    }
  }

  private void applyEntry(Entry entry) {
    Version before = getHead();
    long number = before.number() + 1;
    loop.checkInvariant(
        entry.getVersion() == number, "P1: versions are not dense", entry.getVersion());
    Intent intent = intents.get(entry.getOperation());
    if (intent != null) {
      loop.checkInvariant(!intent.refused, "a refused request was committed", intent.label);
      intent.committed = true;
      loop.checkInvariant(
          intent.amountFieldId == 0 || intent.amountFieldId == getAmountFieldId(before.number()),
          "P1: an append wrote a column that has been replaced",
          intent.label);
    }
    if (entry.hasCreate() || entry.hasAlter()) {
      amountFieldIdsByVersion.put(
          number,
          Row.getAmountFieldId(
              TableDefinitionCodec.decodeDefinition(
                  entry.hasCreate() ? entry.getCreate() : entry.getAlter().getDefinition())));
    }
    loop.checkInvariant(
        entry.hasCreate()
            ? before.incarnation() == 0
            : entry.getBatch().getIncarnation() == before.incarnation(),
        "the entry belongs to another incarnation",
        number);
    Map<String, FileRows> files = new HashMap<>(entry.hasDrop() ? Map.of() : before.files());
    List<Row> rows = entry.hasDrop() ? List.of() : before.rows();
    if (entry.hasData()) {
      rows = applyDataChange(entry, intent, files);
    }
    BatchId batch =
        new BatchId(
            entry.getBatch().getWriterId(), entry.getBatch().getBatchNumber(), entry.getSourceId());
    Version version =
        new Version(
            number,
            loop.getNanoTime(),
            entry.hasCreate() ? number : entry.hasDrop() ? 0 : before.incarnation(),
            entry.hasData() ? before.definitionVersion() : number,
            files,
            rows,
            batch,
            intent == null ? entry.getOperation() : intent.operation,
            entry.getData().getKind() == DataChange.Kind.RESTORE
                ? entry.getData().getRestoredVersion()
                : before.number(),
            intent);
    versions.add(version);
    if (entry.hasDrop() && Set.of("replace", "restore").contains(version.operation())) {
      firstIncarnations.put(number + 1, getBatchScope(before.incarnation()));
    }
    addBatch(entry.getBatch().getIncarnation(), version);
    for (GroupMember member : entry.getMembersList()) {
      Version commit =
          version.selectMember(
              new BatchId(member.getWriterId(), member.getBatchNumber(), member.getSourceId()),
              intents.get(member.getOperation()));
      addBatch(version.incarnation(), commit);
      groups.applyMember(member, commit.intent(), entry.getVersion());
      memberCommits.add(commit);
    }
  }

  private void addBatch(long incarnation, Version version) {
    BatchId batch = version.batch();
    if (groups.hasPredecessor(version.intent())) {
      groups.checkPredecessor(version.intent(), findHighestBatch(incarnation, batch.writerId()));
    }
    if (groups.hasIncreasingNumber(version.intent())) {
      loop.checkInvariant(
          findLastBatchNumber(incarnation, batch.writerId()) <= batch.batchNumber(),
          "a change batch was committed after a higher batch of its writer",
          batch);
    }
    BatchKey key = new BatchKey(getBatchScope(incarnation), batch.writerId(), batch.batchNumber());
    loop.checkInvariant(
        versionsByBatch.put(key, version) == null, "P3: a batch was committed twice", key);
  }

  /** Updates {@code files}, and returns the rows that a serial execution gives. */
  private List<Row> applyDataChange(Entry entry, Intent intent, Map<String, FileRows> files) {
    DataChange change = entry.getData();
    boolean restores = change.getKind() == DataChange.Kind.RESTORE;
    List<Row> addedRows = listRows(fileModel.applyChange(change, versions.size(), files));
    List<Row> expectedRows;
    if (restores) {
      expectedRows = getVersion(change.getRestoredVersion()).rows();
    } else if (intent != null) {
      expectedRows = intent.transaction.apply(getHead().rows());
    } else if (change.getKind() == DataChange.Kind.COMPACTION) {
      expectedRows = getHead().rows();
    } else {
      expectedRows = Lists.newArrayList(Iterables.concat(getHead().rows(), addedRows));
    }
    for (GroupMember member : entry.getMembersList()) {
      expectedRows = intents.get(member.getOperation()).transaction.apply(expectedRows);
    }
    loop.checkInvariant(
        HashMultiset.create(listRows(files.values())).equals(HashMultiset.create(expectedRows)),
        "P4: the rows differ from those of a serial execution",
        versions.size());
    return expectedRows;
  }

  private static List<Row> listRows(Collection<FileRows> files) {
    return Lists.transform(FileModel.listLiveRows(files), TrackedRow::row);
  }
}
