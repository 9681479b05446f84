package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.Predecessor;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.Exports;
import java.time.Duration;
import java.util.List;

/** The checks of a commit request that need neither the table state nor I/O. */
final class RequestValidator {
  private static final int MAXIMUM_RECORD_BYTE_COUNT = 2 << 20;
  private static final long MAXIMUM_FILE_COUNT = 20_000_000;
  private static final int MAXIMUM_TEXT_LENGTH = 1024;
  private static final int MAXIMUM_HOLDER_BYTE_COUNT = 8 << 10;
  private static final Duration MAXIMUM_LEASE_TIMEOUT = Duration.ofDays(90);

  private RequestValidator() {}

  /** Throws a ServiceException or an IllegalArgumentException if {@code request} is malformed. */
  static void validateRequest(CommitRequest request) {
    LogRecord record = request.getRecord();
    requireCondition(
        record.getSerializedSize() <= MAXIMUM_RECORD_BYTE_COUNT,
        "The record has %d bytes, but the limit is %d",
        record.getSerializedSize(),
        MAXIMUM_RECORD_BYTE_COUNT);
    if (!TableFormats.CAPABILITIES
        .getFeaturesList()
        .containsAll(request.getRequiredFeaturesList())) {
      throw TableFormats.createOutdatedServerException(request);
    }
    if (request.hasCreation() || request.hasAlteration()) {
      validateDefinitionChange(request);
    }
    NamingRules.validateRequest(request);
    AttemptChain.validateRequest(request);
    if (request.hasLock()) {
      validateLock(request.getLock(), record);
    }
    switch (record.getKindCase()) {
      case ENTRY -> validateEntry(record.getEntry());
      case OPEN_LEASE -> validateOpenLease(record.getOpenLease(), request.getLeaseHolder());
      case RENEW_LEASE -> validateRenewal(record.getRenewLease());
      case PUBLISH_CHECKPOINT ->
          parseMetadataKey(record.getPublishCheckpoint().getCheckpoint().getManifest());
      case PUBLISH_EXPORT -> validateExport(record.getPublishExport());
      case UPGRADE_FORMAT -> validateFormat(record.getUpgradeFormat());
      case KEEP_LEASE, OPEN_TYPED_LEASE, PROMOTE, KIND_NOT_SET ->
          requireCondition(false, "The request has no record of a known kind");
      case SET_NAMING,
          FENCE,
          MARK_LEASE,
          CLOSE_LEASE,
          RETAIN,
          RECORD_CLEANUP,
          PUBLISH_BASELINE,
          RECORD_ERASURE -> {}
    }
  }

  /** Checks what must hold before a change's staged parts are read. */
  static void validateFileSets(DataChange change) {
    long addedCount = change.getAdded().getFileCount();
    long removedCount = change.getRemoved().getFileCount();
    requireCondition(
        addedCount >= 0
            && removedCount >= 0
            && Math.max(addedCount, removedCount) <= MAXIMUM_FILE_COUNT,
        "The commit adds %d and removes %d files, but the limit is %d each",
        addedCount,
        removedCount,
        MAXIMUM_FILE_COUNT);
    listParts(change).forEach(RequestValidator::parseMetadataKey);
  }

  static Iterable<PartReference> listParts(DataChange change) {
    return Iterables.concat(change.getAdded().getPartsList(), change.getRemoved().getPartsList());
  }

  static Upload parseMetadataKey(PartReference part) {
    String key = part.getKey();
    return Upload.parseKey(key)
        .filter(upload -> key.startsWith(Upload.METADATA_PREFIX))
        .orElseThrow(() -> createKeyException(key, Upload.METADATA_PREFIX));
  }

  static IllegalArgumentException createKeyException(String key, String prefix) {
    return new IllegalArgumentException(
        "path=%s is not of the form %s<lease>/<upload>/<name>".formatted(key, prefix));
  }

  private static void validateExport(ExportReference export) {
    int format = export.getIcebergFormat();
    requireCondition(
        Exports.ICEBERG_FORMATS.contains(format), "icebergFormat=%d is not supported", format);
    String key = export.getRoot().getKey();
    String prefix = ExportKeys.getGenerationPrefix(format, export.getGeneration());
    requireCondition(
        !export.hasRoot()
            || (key.startsWith(prefix) && ExportKeys.parseGeneration(key).isPresent()),
        "The export's root key=%s is not of the form %s<name>",
        key,
        prefix);
  }

  private static void validateDefinitionChange(CommitRequest request) {
    Entry entry = request.getRecord().getEntry();
    DataChange change = entry.getData();
    requireCondition(
        change.getTransactionLeaseId() != 0
            && (entry.hasUndrop()
                || entry.hasRestoredTable()
                || change.getKind() == DataChange.Kind.WRITE
                || change.getKind() == DataChange.Kind.IMPORT),
        "Only a write or an import under its own lease can also change the definition");
    if (request.hasCreation()) {
      requireCondition(
          entry.getBatch().getIncarnation() == 0 && change.getRemoved().getFileCount() == 0,
          "A creation must have a batch key with incarnation=0, and cannot remove files");
    }
    validateDefinition(
        request.hasCreation()
            ? request.getCreation().getDefinition()
            : request.getAlteration().getDefinition());
  }

  /** Decoding renames the repeated names of stored definitions, which a new one must not have. */
  private static void validateDefinition(TableDefinitionProto definition) {
    TableDefinition decoded = TableDefinitionCodec.decodeDefinition(definition);
    requireCondition(
        TableDefinitionCodec.encodeDefinition(decoded)
            .getFieldsList()
            .equals(definition.getFieldsList()),
        "The definition %s has a repeated field name or an unknown field attribute",
        decoded);
  }

  private static void validateEntry(Entry entry) {
    validateBatch(
        entry.getBatch().getWriterId(), entry.getBatch().getBatchNumber(), entry.getSourceId());
    if (entry.getMembersCount() > 0 || entry.hasPredecessor()) {
      requireCondition(
          entry.hasData()
              && entry.getData().getKind() == DataChange.Kind.WRITE
              && entry.getBatch().getIncarnation() != 0,
          "Only a write to an existing table can have members or a predecessor");
    }
    if (entry.hasPredecessor()) {
      validatePredecessor(entry.getPredecessor(), entry.getBatch().getBatchNumber());
    }
    validateLength("operation", entry.getOperation());
    validateLength("principal", entry.getPrincipal());
    switch (entry.getChangeCase()) {
      case DATA -> validateDataChange(entry.getData());
      case CREATE -> validateDefinition(entry.getCreate());
      case ALTER -> validateDefinition(entry.getAlter().getDefinition());
      case CHANGE_NOT_SET -> requireCondition(false, "The entry has no change of a known kind");
      case DROP -> {}
    }
  }

  /** Is not part of {@link #validateRequest}, so that the refusal can name the member. */
  static void validateMember(GroupMember member) {
    validateBatch(member.getWriterId(), member.getBatchNumber(), member.getSourceId());
    validateLength("operation", member.getOperation());
    validateLength("principal", member.getPrincipal());
    if (member.hasPredecessor()) {
      validatePredecessor(member.getPredecessor(), member.getBatchNumber());
    }
    List<Long> numbers = member.getUploadNumbersList();
    requireCondition(
        numbers.isEmpty()
            || (member.getLeaseId() > 0
                && numbers.stream()
                        .filter(number -> number > 0 && number < Long.MAX_VALUE)
                        .distinct()
                        .count()
                    == numbers.size()),
        "The member's %d uploads need a lease, and distinct positive numbers",
        numbers.size());
  }

  private static void validateBatch(String writerId, long batchNumber, String sourceId) {
    requireCondition(!writerId.isEmpty(), "writerId must not be empty");
    requireCondition(batchNumber >= 0, "batchNumber=%d must not be negative", batchNumber);
    validateLength("writerId", writerId);
    validateLength("sourceId", sourceId);
  }

  private static void validatePredecessor(Predecessor predecessor, long batchNumber) {
    requireCondition(
        predecessor.getBatchNumber() >= -1 && predecessor.getBatchNumber() < batchNumber,
        "The predecessor's batchNumber=%d must be at least -1, and below batchNumber=%d",
        predecessor.getBatchNumber(),
        batchNumber);
    validateLength("The predecessor's sourceId", predecessor.getSourceId());
  }

  private static void validateDataChange(DataChange change) {
    validateFileSets(change);
    validateLength("importLocation", change.getImportLocation());
    if (change.hasSource()) {
      MigrationRules.validateStep(change);
    }
    switch (change.getKind()) {
      case COMPACTION ->
          requireCondition(
              change.getAdded().getRowCount() == change.getRemoved().getRowCount(),
              "A compaction must keep all rows, but it removes %d and adds %d",
              change.getRemoved().getRowCount(),
              change.getAdded().getRowCount());
      case IMPORT ->
          requireCondition(
              change.getImportLocation().startsWith("/")
                  || change.getImportLocation().contains("://"),
              "importLocation=%s must be an absolute path or a URI",
              change.getImportLocation());
      case UNRECOGNIZED ->
          requireCondition(false, "kind=%d of the change is unknown", change.getKindValue());
      case WRITE, RESTORE -> {}
    }
  }

  private static void validateFormat(TableFormat format) {
    requireCondition(
        format.getVersion() >= 2 && TableFormats.canWrite(TableFormats.CAPABILITIES, format),
        "This release cannot upgrade a table to formatVersion=%d with readerFeatures=%s and writerFeatures=%s",
        format.getVersion(),
        format.getReaderFeaturesList(),
        format.getWriterFeaturesList());
  }

  private static void validateOpenLease(OpenLease open, LeaseHolder holder) {
    requireCondition(
        holder.getSerializedSize() <= MAXIMUM_HOLDER_BYTE_COUNT,
        "The lease holder has %d bytes, but the limit is %d",
        holder.getSerializedSize(),
        MAXIMUM_HOLDER_BYTE_COUNT);
    validateLength("owner", open.getOwner());
    requireCondition(
        open.getTimeoutMs() > 0 && open.getTimeoutMs() <= MAXIMUM_LEASE_TIMEOUT.toMillis(),
        "The lease timeout of %d ms must be positive and at most %d days",
        open.getTimeoutMs(),
        MAXIMUM_LEASE_TIMEOUT.toDays());
  }

  private static void validateLock(LockRequest lock, LogRecord record) {
    RenewLease renewal = record.getRenewLease();
    requireCondition(
        record.hasRenewLease()
            && renewal.equals(RenewLease.newBuilder().setLeaseId(renewal.getLeaseId()).build()),
        "The record of a lock request must be a renewal that has only a lease_id");
    requireCondition(
        lock.getAction() != LockRequest.Action.UNRECOGNIZED && lock.getWorkMs() >= 0,
        "The lock request has an unknown action=%d or a negative work_ms=%d",
        lock.getActionValue(),
        lock.getWorkMs());
    requireCondition(
        lock.getSerializedSize() <= MAXIMUM_RECORD_BYTE_COUNT,
        "The lock request has %d bytes, but the limit is %d",
        lock.getSerializedSize(),
        MAXIMUM_RECORD_BYTE_COUNT);
    validateDuration(lock.getMaxExclusiveMs());
    validateDuration(lock.getTimeoutMs());
  }

  private static void validateDuration(long durationMs) {
    requireCondition(
        durationMs >= 0 && durationMs <= TableService.MAX_RESERVATION.toMillis(),
        "The reservation of %d ms must last at most %d s",
        durationMs,
        TableService.MAX_RESERVATION.toSeconds());
  }

  private static void validateReservation(Reservation reservation) {
    validateDuration(reservation.getDurationMs());
    if (reservation.getDurationMs() > 0) {
      var unused = PredicateCodec.decodePredicate(reservation.getPredicate());
    }
  }

  private static void validateRenewal(RenewLease renewal) {
    validateReservation(renewal.getReservation());
    validateReservation(renewal.getRewriteReservation());
    if (renewal.hasDeclaredPredicate()) {
      var unused = PredicateCodec.decodePredicate(renewal.getDeclaredPredicate());
    }
  }

  private static void validateLength(String name, String value) {
    requireCondition(
        value.length() <= MAXIMUM_TEXT_LENGTH,
        "%s has %d characters, but the limit is %d",
        name,
        value.length(),
        MAXIMUM_TEXT_LENGTH);
  }
}
