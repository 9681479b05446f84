package io.tablelog.core.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.TableFormat;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.service.ServiceException;
import java.util.List;
import java.util.TreeSet;

/** The format versions and features that this release implements, and the checks against them. */
public final class TableFormats {
  /** The format without any feature to which features can be added. */
  public static final TableFormat VERSION_2 = TableFormat.newBuilder().setVersion(2).build();

  /**
   * The features that a table gets when it is created or upgraded. Writers use them by default, but
   * only where the table has them, so that earlier releases can use it until its upgrade.
   */
  public static final List<FormatFeature> DEFAULT_FEATURES =
      List.of(FormatFeature.ADDED_POSITIONS, FormatFeature.ATTEMPT_CHAINS);

  /** The format of new and upgraded tables. */
  public static final TableFormat CURRENT = addFeatures(VERSION_2, DEFAULT_FEATURES);

  /** What this release implements. */
  public static final Capabilities CAPABILITIES =
      Capabilities.newBuilder()
          .setFormatVersion(CURRENT.getVersion())
          .addAllFeatures(FormatFeature.ALL.stream().map(FormatFeature::getStoredName).toList())
          .build();

  private TableFormats() {}

  /** Returns the version of {@code format}, which is empty for a table of version 1. */
  public static int getVersion(TableFormat format) {
    return Math.max(1, format.getVersion());
  }

  /** Returns whether a process with {@code capabilities} reads {@code format} correctly. */
  public static boolean canRead(Capabilities capabilities, TableFormat format) {
    return capabilities.getFormatVersion() >= format.getVersion()
        && capabilities.getFeaturesList().containsAll(format.getReaderFeaturesList());
  }

  /** Returns whether a process with {@code capabilities} may change a table of {@code format}. */
  public static boolean canWrite(Capabilities capabilities, TableFormat format) {
    return canRead(capabilities, format)
        && capabilities.getFeaturesList().containsAll(format.getWriterFeaturesList());
  }

  /** Returns the lowest format that includes both arguments. */
  public static TableFormat mergeFormats(TableFormat left, TableFormat right) {
    TableFormat both = left.toBuilder().mergeFrom(right).build();
    return TableFormat.newBuilder()
        .setVersion(Math.max(left.getVersion(), right.getVersion()))
        .addAllReaderFeatures(new TreeSet<>(both.getReaderFeaturesList()))
        .addAllWriterFeatures(new TreeSet<>(both.getWriterFeaturesList()))
        .build();
  }

  /** Returns the lowest format that includes {@code format} and {@code features}. */
  public static TableFormat addFeatures(TableFormat format, Iterable<FormatFeature> features) {
    TableFormat merged = format;
    for (FormatFeature feature : features) {
      merged = mergeFormats(merged, feature.toFormat());
    }
    return merged;
  }

  /** Returns whether {@code format} has the version and all features of {@code other}. */
  public static boolean includesFormat(TableFormat format, TableFormat other) {
    return mergeFormats(format, other).equals(format);
  }

  /** Returns the failure of a request whose committer cannot enforce one of its requirements. */
  public static ServiceException createOutdatedServerException(CommitRequest request) {
    return new ServiceException(
        ServiceException.Code.INVALID_REQUEST,
        "This commit needs %s, which a server of table %s lacks; upgrade all servers first"
            .formatted(
                request.getRequiredFeaturesCount() > 0
                    ? "features=" + request.getRequiredFeaturesList()
                    : "an atomic definition check",
                request.getTable()));
  }

  /** Throws a {@link ServiceException} unless this release may write to and clean the table. */
  public static void requireWritable(TableFormat format) {
    if (!canWrite(CAPABILITIES, format)) {
      throw new ServiceException(
          ServiceException.Code.INTERNAL,
          "The table has writerFeatures=%s, so this release can only read it; upgrade Tablelog"
              .formatted(format.getWriterFeaturesList()));
    }
  }

  /**
   * Checks that a table has been upgraded. A client calls this before it sends a record of format
   * version 2, because a copy of a rejected request could still land after the upgrade.
   *
   * @param operation what needs the upgrade, as the subject of the message
   * @throws IllegalArgumentException with the command that upgrades {@code table}
   */
  public static void requireVersion2(TableFormat format, String table, String operation) {
    checkArgument(
        format.getVersion() >= 2,
        "%s needs format version 2, but table %s has version 1; upgrade all servers, then run `tablelog upgrade %s`",
        operation,
        table,
        table);
  }
}
