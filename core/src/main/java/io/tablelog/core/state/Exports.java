package io.tablelog.core.state;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The state of a table's shared Iceberg exports, and of the leases that protect them. */
public final class Exports {
  /** A table has at most one shared export in each of these versions of Iceberg's format. */
  public static final List<Integer> ICEBERG_FORMATS = List.of(2, 3);

  private Exports() {}

  /** Returns the export in {@code icebergFormat}, or one of generation 0 if there is none. */
  public static ExportReference getExport(List<ExportReference> exports, int icebergFormat) {
    return exports.stream()
        .filter(export -> export.getIcebergFormat() == icebergFormat)
        .findFirst()
        .orElseGet(() -> ExportReference.newBuilder().setIcebergFormat(icebergFormat).build());
  }

  /** Returns the successor of {@code current} that uses no object. */
  public static ExportReference createWithdrawal(ExportReference current) {
    return current.toBuilder().setGeneration(current.getGeneration() + 1).clearRoot().build();
  }

  /** Reads the root of a published {@code export}. The result is empty if it is damaged. */
  public static CompletableFuture<Optional<ExportRoot>> findRoot(
      ExportReference export, PartStore parts) {
    return Futures.recoverFailure(
        parts.readPart(export.getRoot()).thenApply(Exports::parseRoot),
        DamagedPartException.class,
        damage -> CompletableFuture.completedFuture(Optional.empty()));
  }

  private static Optional<ExportRoot> parseRoot(byte[] bytes) {
    try {
      return Optional.of(ExportRoot.parseFrom(bytes)).filter(root -> root.getSnapshotsCount() > 0);
    } catch (InvalidProtocolBufferException malformed) {
      return Optional.empty();
    }
  }

  static void publishExport(TableHeader.Builder header, ExportReference export, long timestampMs) {
    ExportReference published = export.toBuilder().setTimestampMs(timestampMs).build();
    List<ExportReference> exports = header.getExportsList();
    int index = exports.indexOf(getExport(exports, export.getIcebergFormat()));
    if (index < 0) {
      header.addExports(published);
    } else {
      header.setExports(index, published);
    }
  }

  static void withdrawExports(TableHeader.Builder header, long timestampMs) {
    for (ExportReference export : List.copyOf(header.getExportsList())) {
      publishExport(header, createWithdrawal(export), timestampMs);
    }
  }

  /**
   * Makes a new {@code lease} of kind EXPORT protect the current exports. It also pins their
   * versions, because a load may return any version from there on.
   */
  static void pinExports(TableHeader.Builder header, Lease.Builder lease) {
    if (lease.getHolder().getKind() != LeaseHolder.Kind.EXPORT) {
      return;
    }
    long oldestVersion =
        header.getExportsList().stream()
            .filter(ExportReference::hasRoot)
            .mapToLong(ExportReference::getVersion)
            .min()
            .orElse(header.getVersion());
    lease
        .addAllPinnedExports(header.getExportsList())
        .setPinnedVersion(Math.max(oldestVersion, header.getRetention().getVersion()));
    header.setExportLeaseTimestampMs(lease.getRenewedTimestampMs());
  }
}
