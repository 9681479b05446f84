package io.tablelog.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.OpenTypedLease;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.log.TableFormats;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores and finds the holder of a lease. Format version 1 has only the text {@code owner}, which
 * names a checkpoint's lease and ends with the principal or with the token's fingerprint.
 */
public final class LeaseHolders {
  /** In format version 1, the whole owner of a checkpoint's lease, and of no other lease. */
  public static final String CHECKPOINT_OWNER = "checkpoint";

  /** The start of the owner of an export's lease, which has no kind in format version 1. */
  public static final String EXPORT_OWNER = "iceberg export";

  private static final int FINGERPRINT_LENGTH = 12;
  private static final Pattern OWNER_SUFFIX =
      Pattern.compile(
          " \\[(?:principal (?<principal>(?:[\\w.*+-]|%[0-9A-F]{2})++)|token (?<token>[0-9a-f]{12}))]\\z");

  /** Precedes the suffix in the owner of a transaction's lease. */
  private static final Pattern REQUEST_TAG = Pattern.compile(" \\[request ([0-9a-f]{16})]");

  private LeaseHolders() {}

  /** Returns the id of the request that opened {@code lease}, or 0 if the state lacks it. */
  public static long getRequestId(Lease lease) {
    if (lease.hasHolder() || !lease.hasPinnedVersion()) {
      return lease.getHolder().getRequestId();
    }
    return REQUEST_TAG
        .matcher(lease.getOwner())
        .results()
        .map(tag -> HexFormat.fromHexDigitsToLong(tag.group(1)))
        .reduce(0L, (earlier, later) -> later);
  }

  /** Returns the owner of {@code lease} without the id of its request. */
  public static String describeOwner(Lease lease) {
    return lease.hasHolder()
        ? lease.getOwner()
        : REQUEST_TAG.matcher(lease.getOwner()).replaceAll("");
  }

  /** Returns what is known about the holder of {@code lease}. */
  public static LeaseHolder getHolder(Lease lease) {
    return lease.hasHolder() ? lease.getHolder() : parseOwner(lease.getOwner());
  }

  /** Returns whether a server opened {@code lease} for an export in format version 1. */
  public static boolean isUntypedExportLease(Lease lease) {
    return !lease.hasHolder()
        && OWNER_SUFFIX.matcher(lease.getOwner()).replaceFirst("").equals(EXPORT_OWNER);
  }

  /**
   * Returns the record that opens {@code lease} for {@code holder} in a table of {@code format}.
   */
  public static LogRecord createOpenRecord(
      OpenLease lease, LeaseHolder holder, TableFormat format) {
    LogRecord.Builder record = LogRecord.newBuilder();
    if (TableFormats.getVersion(format) == 1) {
      String tag =
          holder.getKind() == LeaseHolder.Kind.TRANSACTION && holder.getRequestId() != 0
              ? " [request " + HexFormat.of().toHexDigits(holder.getRequestId()) + "]"
              : "";
      record.setOpenLease(lease.toBuilder().setOwner(formatOwner(lease.getOwner() + tag, holder)));
    } else {
      record.setOpenTypedLease(OpenTypedLease.newBuilder().setLease(lease).setHolder(holder));
    }
    return record.build();
  }

  /** Returns a holder with the fingerprint of {@code token}, if there is one. */
  public static LeaseHolder.Builder describeToken(Optional<String> token) {
    return LeaseHolder.newBuilder()
        .setTokenFingerprint(
            token.map(LeaseHolders::hashToken).map(LeaseHolders::computeFingerprint).orElse(""));
  }

  /** Returns the fingerprint of the token for which {@link #hashToken} gives {@code tokenHash}. */
  public static String computeFingerprint(String tokenHash) {
    return hashToken(tokenHash).substring(0, FINGERPRINT_LENGTH);
  }

  /** Returns the SHA-256 of {@code token}, in lowercase hexadecimal. */
  public static String hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  private static String formatOwner(String label, LeaseHolder holder) {
    if (!holder.getPrincipal().isEmpty()) {
      return label + " [principal " + URLEncoder.encode(holder.getPrincipal(), UTF_8) + "]";
    }
    if (!holder.getTokenFingerprint().isEmpty()) {
      return label + " [token " + holder.getTokenFingerprint() + "]";
    }
    return label.equals(CHECKPOINT_OWNER) && holder.getKind() != LeaseHolder.Kind.CHECKPOINT
        ? label + " [client]"
        : label;
  }

  private static LeaseHolder parseOwner(String owner) {
    LeaseHolder.Builder holder = LeaseHolder.newBuilder();
    Matcher suffix = OWNER_SUFFIX.matcher(owner);
    if (owner.equals(CHECKPOINT_OWNER)) {
      holder.setKind(LeaseHolder.Kind.CHECKPOINT);
    } else if (suffix.find()) {
      holder
          .setPrincipal(URLDecoder.decode(Strings.nullToEmpty(suffix.group("principal")), UTF_8))
          .setTokenFingerprint(Strings.nullToEmpty(suffix.group("token")));
    }
    return holder.build();
  }
}
