package io.tablelog.core.commit;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry.ChangeCase;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.LogRecord.KindCase;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.service.ServiceException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records out of tables whose format lacks them, and keeps clients from the operations that
 * they would get wrong in a newer format. A format only grows, so a client's rejection is final.
 */
public final class FormatRules {
  private static final Set<KindCase> VERSION_1_CONTROL_KINDS =
      EnumSet.of(
          KindCase.OPEN_LEASE,
          KindCase.RENEW_LEASE,
          KindCase.MARK_LEASE,
          KindCase.CLOSE_LEASE,
          KindCase.PUBLISH_CHECKPOINT,
          KindCase.RETAIN,
          KindCase.RECORD_CLEANUP);
  private static final Set<ChangeCase> VERSION_1_CHANGES =
      EnumSet.of(ChangeCase.DATA, ChangeCase.CREATE, ChangeCase.ALTER, ChangeCase.DROP);

  private static final List<FormatFeature> DESCRIPTION_FEATURES =
      List.of(
          FormatFeature.PARTITION_TRANSFORMS,
          FormatFeature.PARTITION_EVOLUTION,
          FormatFeature.TABLE_NAMES);

  private FormatRules() {}

  /** Throws a {@link ServiceException} if the client would misread the files that it asks for. */
  public static void checkRead(ReadRequest request, TableFormat format) {
    // Without these features, a client would take the definition for an unpartitioned one, or
    // the directory for the name.
    for (FormatFeature feature : DESCRIPTION_FEATURES) {
      if (feature.isEnabledIn(format)
          && request.hasCapabilities()
          && !request.getCapabilities().getFeaturesList().contains(feature.getStoredName())) {
        throw new ServiceException(
            ServiceException.Code.INVALID_REQUEST,
            "Table %s has the feature %s, which this client lacks; upgrade Tablelog on the client"
                .formatted(request.getTable(), feature.getStoredName()));
      }
    }
    if (request.hasPredicate()
        && request.hasCapabilities()
        && !TableFormats.canRead(request.getCapabilities(), format)) {
      throw createOutdatedClientException(request.getTable(), request.getCapabilities(), format);
    }
  }

  /** Throws a {@link ServiceException} if the client would misread the table's entries. */
  public static void checkRead(ChangesRequest request, TableFormat format) {
    if (request.hasCapabilities() && !TableFormats.canRead(request.getCapabilities(), format)) {
      throw createOutdatedClientException(request.getTable(), request.getCapabilities(), format);
    }
  }

  /** Throws a {@link ServiceException} if the client may not send this record to the table. */
  static void checkClient(CommitRequest request, TableFormat format) {
    if (!canClientWrite(request, format) && !isIndependentOfFormat(request, format)) {
      throw createOutdatedClientException(request.getTable(), request.getCapabilities(), format);
    }
  }

  /** Throws unless this process, the client and the table's format all allow {@code request}. */
  static void checkCommit(CommitRequest request, LoadedCommit commit, TableHeaderOrBuilder header) {
    TableFormat format = header.getFormat();
    TableFormats.requireWritable(format);
    checkClient(request, format);
    if ((needsVersion2(request) || commit.needsVersion2()) && !startsWithUpgrade(request, header)) {
      TableFormats.requireVersion2(format, request.getTable(), "This commit");
    }
    DataChange change = commit.record().getEntry().getData();
    Refusals.requireCondition(
        FormatFeature.ADDED_POSITIONS.isEnabledIn(format)
            || (FileSets.hasOneRun(change.getAdded()) && FileSets.hasOneRun(change.getRemoved())),
        "The staged parts of a file set are out of order, which needs the feature %s",
        FormatFeature.ADDED_POSITIONS.getStoredName());
  }

  /** Returns the {@code upgrade_format} record that must precede an accepted request, or null. */
  static @Nullable TableFormat findUpgrade(CommitRequest request, TableHeaderOrBuilder header) {
    List<FormatFeature> features = new ArrayList<>(FormatFeature.listRequired(request));
    boolean raisesVersion = startsWithUpgrade(request, header);
    if (createsTable(request, header) && (raisesVersion || header.hasFormat())) {
      TableFormats.DEFAULT_FEATURES.stream()
          .filter(feature -> canClientWrite(request, feature.toFormat()))
          .forEach(features::add);
    }
    features.removeIf(feature -> feature.isEnabledIn(header.getFormat()));
    return raisesVersion || !features.isEmpty()
        ? TableFormats.addFeatures(TableFormats.VERSION_2, features)
        : null;
  }

  /** Returns whether {@code request} begins a table that continues no other. */
  private static boolean createsTable(CommitRequest request, TableHeaderOrBuilder header) {
    return startsTable(request, header)
        && !request.getRecord().hasSetNaming()
        && !request.getRecord().getEntry().hasUndrop();
  }

  /** Returns whether {@code request} starts a new table, which then gets format version 2. */
  private static boolean startsWithUpgrade(CommitRequest request, TableHeaderOrBuilder header) {
    return startsTable(request, header)
        && !header.hasFormat()
        && canClientWrite(request, TableFormats.VERSION_2);
  }

  private static boolean startsTable(CommitRequest request, TableHeaderOrBuilder header) {
    LogRecord record = request.getRecord();
    return record.getEntry().hasCreate()
        || (request.hasCreation() && request.getCreation().getReplacedIncarnation() == 0)
        || (record.hasSetNaming() && !header.hasDefinition())
        || (record.hasOpenLease() && header.getVersion() == 0);
  }

  /** Returns a refusal if {@code current} already includes {@code requested}. */
  static @Nullable Refusal checkUpgrade(TableFormat requested, TableFormat current) {
    return TableFormats.includesFormat(current, requested)
        ? Refusals.createRefusal(
            Refusal.Reason.SUPERSEDED, "The table has format version %d", current.getVersion())
        : null;
  }

  private static boolean needsVersion2(CommitRequest request) {
    LogRecord record = request.getRecord();
    RenewLease renewal = record.getRenewLease();
    if (renewal.hasRewriteReservation()
        || renewal.getReservation().getIsHold()
        || !FormatFeature.listRequired(request).isEmpty()) {
      return true;
    }
    return record.hasEntry()
        ? isCompound(request) || !VERSION_1_CHANGES.contains(record.getEntry().getChangeCase())
        : !VERSION_1_CONTROL_KINDS.contains(record.getKindCase()) && !record.hasUpgradeFormat();
  }

  private static boolean isCompound(CommitRequest request) {
    return request.hasCreation() || request.hasAlteration();
  }

  private static boolean canClientWrite(CommitRequest request, TableFormat format) {
    return !request.hasCapabilities() || TableFormats.canWrite(request.getCapabilities(), format);
  }

  /** Returns whether {@code request} is a blind append, or a holder's change to its lease. */
  private static boolean isIndependentOfFormat(CommitRequest request, TableFormat format) {
    LogRecord record = request.getRecord();
    DataChange change = record.getEntry().getData();
    boolean isBlindAppend =
        record.getEntry().hasData()
            && change.getKind() == DataChange.Kind.WRITE
            && change.getRemoved().getFileCount() == 0
            && request.getReadPredicatesCount() == 0
            && !isCompound(request);
    return (isBlindAppend && canAppend(request.getCapabilities(), format))
        || record.hasOpenLease()
        || record.hasRenewLease()
        || (record.hasCloseLease() && !record.getCloseLease().hasExpiredRenewalCount());
  }

  private static boolean canAppend(Capabilities client, TableFormat format) {
    return FormatFeature.ALL.stream()
        .filter(feature -> feature.getScope() == FormatFeature.Scope.APPENDER)
        .filter(feature -> feature.isEnabledIn(format))
        .allMatch(feature -> client.getFeaturesList().contains(feature.getStoredName()));
  }

  private static ServiceException createOutdatedClientException(
      String table, Capabilities client, TableFormat format) {
    List<String> features = new ArrayList<>(format.getReaderFeaturesList());
    features.addAll(format.getWriterFeaturesList());
    return new ServiceException(
        ServiceException.Code.INVALID_REQUEST,
        "Table %s has format version %d%s, in which this client can only describe it%s; upgrade Tablelog on the client"
            .formatted(
                table,
                format.getVersion(),
                features.isEmpty() ? "" : " with features=" + features,
                canAppend(client, format) ? " and append to it" : ""));
  }
}
