package io.tablelog.core.state;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseOrBuilder;

/** The versions that a lease protects from cleanup. */
public final class LeasePins {
  private LeasePins() {}

  /** Returns the oldest version that {@code lease}, which has a pinned version, protects. */
  public static long getOldestVersion(LeaseOrBuilder lease) {
    return lease.hasEarlierPinnedVersion()
        ? lease.getEarlierPinnedVersion()
        : lease.getPinnedVersion();
  }

  /** Extends the pin of {@code lease}, if it has one, back to {@code version}. */
  static void extendPin(Lease.Builder lease, long version) {
    if (lease.hasPinnedVersion() && version < getOldestVersion(lease)) {
      lease.setEarlierPinnedVersion(version);
    }
  }
}
