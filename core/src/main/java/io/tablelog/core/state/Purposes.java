package io.tablelog.core.state;

import com.google.common.collect.Iterables;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LeasePurpose;
import java.util.Set;

/**
 * Finds what an entry or a lease is for. Writers declare that in a typed field. Earlier releases
 * wrote only a label for people, from which this class, and no other, derives the purpose.
 */
public final class Purposes {
  /** The owner of a lease with the purpose {@code COMPACTING_CHECKPOINT}. */
  public static final String COMPACTING_CHECKPOINT_OWNER = "compacting checkpoint";

  /** The operation of an entry with the purpose {@code SHORT_COMPACTION}. */
  public static final String SHORT_COMPACTION_OPERATION = "compact: new files";

  private static final Set<String> MIGRATION_OPERATIONS = Set.of("migrate", "adopt");

  private Purposes() {}

  /** Never returns {@code ENTRY_PURPOSE_UNSPECIFIED}. */
  public static EntryPurpose getPurpose(Entry entry) {
    return switch (entry.getPurpose()) {
      case ENTRY_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> derivePurpose(entry);
      default -> entry.getPurpose();
    };
  }

  /** Never returns {@code LEASE_PURPOSE_UNSPECIFIED}. */
  public static LeasePurpose getPurpose(Lease lease) {
    return switch (lease.getPurpose()) {
      case LEASE_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> derivePurpose(lease);
      default -> lease.getPurpose();
    };
  }

  private static EntryPurpose derivePurpose(Entry entry) {
    String operation = entry.getOperation();
    DataChange.Kind kind = entry.getData().getKind();
    if (entry.getMembersCount() > 0) {
      return Iterables.all(entry.getMembersList(), member -> member.getOperation().equals("upsert"))
          ? EntryPurpose.UPSERT
          : EntryPurpose.GENERAL;
    } else if (entry.hasAlter() && entry.hasNaming()) {
      return EntryPurpose.RENAME;
    } else if ((entry.hasAlter() || kind == DataChange.Kind.IMPORT)
        && MIGRATION_OPERATIONS.contains(operation)) {
      return EntryPurpose.MIGRATION_STEP;
    } else if (entry.hasUndrop()
        || (kind == DataChange.Kind.RESTORE && operation.equals("undrop"))) {
      return EntryPurpose.UNDROP;
    } else if (kind == DataChange.Kind.COMPACTION && operation.equals(SHORT_COMPACTION_OPERATION)) {
      return EntryPurpose.SHORT_COMPACTION;
    }
    return entry.hasData() && operation.equals("alter")
        ? EntryPurpose.CHECKED_ALTERATION
        : EntryPurpose.GENERAL;
  }

  private static LeasePurpose derivePurpose(Lease lease) {
    if (lease.getOwner().equals(COMPACTING_CHECKPOINT_OWNER)) {
      return LeasePurpose.COMPACTING_CHECKPOINT;
    }
    return lease.getHolder().getKind() == LeaseHolder.Kind.DURABLE
            && lease.getOwner().equals(StagedObject.LEASE_OWNER)
        ? LeasePurpose.ICEBERG_STAGING
        : LeasePurpose.OTHER;
  }
}
