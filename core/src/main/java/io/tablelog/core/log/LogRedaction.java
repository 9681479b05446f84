package io.tablelog.core.log;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.format.Redaction;
import io.tablelog.core.format.RenewLease;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Removes from a log object everything that can hold the values of rows: statistics, partition
 * values, predicates and the comments of operations. An object is redacted at most once.
 */
public final class LogRedaction {
  /** A release that implements only format version 1 must stop at a redacted object. */
  private static final int MIN_FORMAT_VERSION = 2;

  private LogRedaction() {}

  /** Returns whether {@code object} is an original from which redaction would remove anything. */
  public static boolean hasValues(LogObject object) {
    return !object.hasRedaction()
        && object.getRecordsList().stream().anyMatch(LogRedaction::hasValues);
  }

  private static boolean hasValues(LogRecord record) {
    Entry entry = record.getEntry();
    return entry.hasData()
        || !removeComment(entry.getOperation()).equals(entry.getOperation())
        || setsPredicate(record.getRenewLease());
  }

  /** Returns whether {@code renewal} replaces or clears a predicate of its lease. */
  public static boolean setsPredicate(RenewLease renewal) {
    return renewal.hasDeclaredPredicate()
        || renewal.hasReservation()
        || renewal.hasRewriteReservation();
  }

  /**
   * Returns the newest erasable object up to {@code object}. Any of format version 1 may be one.
   */
  public static long getErasableSequence(LogObject object) {
    return object.getFormatVersion() == 0 ? object.getSequence() : object.getErasableSequence();
  }

  /** Returns {@code operation} up to its first colon. */
  public static String removeComment(String operation) {
    return operation.split(":", 2)[0];
  }

  /** Returns the staged parts that the entries of {@code file} refer to. */
  public static List<PartReference> listStagedParts(LogFile file) {
    return file.getEntries().stream()
        .flatMap(entry -> Stream.of(entry.getData().getAdded(), entry.getData().getRemoved()))
        .flatMap(files -> files.getPartsList().stream())
        .toList();
  }

  /**
   * Returns the redacted form of {@code original}.
   *
   * @param copies the redacted copy of each staged part
   */
  public static LogObject redactObject(
      LogFile original, Instant lastModified, Map<PartReference, PartReference> copies) {
    LogObject.Builder object =
        original.body().toBuilder()
            .setFormatVersion(Math.max(MIN_FORMAT_VERSION, original.body().getFormatVersion()))
            .setErasableSequence(getErasableSequence(original.body()))
            .setRedaction(
                Redaction.newBuilder()
                    .setOriginalChecksum(original.checksum())
                    .setOriginalModifiedMs(lastModified.toEpochMilli()));
    for (LogRecord.Builder record : object.getRecordsBuilderList()) {
      if (record.hasEntry()) {
        redactEntry(record.getEntryBuilder(), copies);
      } else if (record.hasRenewLease()) {
        redactRenewal(record.getRenewLeaseBuilder());
      }
    }
    return object.build();
  }

  /** Empties the predicates, whose presence affects the header. */
  private static void redactRenewal(RenewLease.Builder renewal) {
    if (renewal.hasDeclaredPredicate()) {
      renewal.setDeclaredPredicate(PredicateProto.getDefaultInstance());
    }
    if (renewal.hasReservation()) {
      renewal.getReservationBuilder().clearPredicate();
    }
    if (renewal.hasRewriteReservation()) {
      renewal.getRewriteReservationBuilder().clearPredicate();
    }
  }

  private static void redactEntry(Entry.Builder entry, Map<PartReference, PartReference> copies) {
    entry.setOperation(removeComment(entry.getOperation()));
    entry
        .getMembersBuilderList()
        .forEach(member -> member.setOperation(removeComment(member.getOperation())));
    if (entry.hasData()) {
      redactFiles(entry.getDataBuilder().getAddedBuilder(), copies);
      redactFiles(entry.getDataBuilder().getRemovedBuilder(), copies);
    }
  }

  private static void redactFiles(FileSet.Builder files, Map<PartReference, PartReference> copies) {
    List<DataFile> inlineFiles =
        FileList.fromBytes(files.getInlineFiles()).stream().map(FileRedaction::redactFile).toList();
    List<PartReference> parts = files.getPartsList().stream().map(copies::get).toList();
    files.setInlineFiles(FileList.of(inlineFiles).toBytes()).clearParts().addAllParts(parts);
  }
}
