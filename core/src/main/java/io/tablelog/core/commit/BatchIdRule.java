package io.tablelog.core.commit;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.state.Purposes;
import io.tablelog.core.state.StagedObject;

/** Enforces the table property {@link TableProperties#REQUIRE_BATCH_ID}. */
public final class BatchIdRule {
  /** Starts each writer id that a client generates. */
  public static final String GENERATED_PREFIX = "tablelog:";

  private BatchIdRule() {}

  /** Rejects {@code entry} if it changes rows without the batch id that the table requires. */
  static void checkEntry(Entry entry, TableHeaderOrBuilder header) {
    // The key of a group is generated even if all of its members are named. A step of a migration
    // is conditional on its read version, so it cannot repeat.
    if (entry.hasData()
        && entry.getData().getKind() != DataChange.Kind.COMPACTION
        && entry.getMembersCount() == 0
        && !entry.getData().hasSource()
        && !isPartOfAlteration(entry)) {
      checkWriterId(entry.getBatch().getWriterId(), header);
    }
  }

  /** An alteration that depends on a read commits with an empty data entry. */
  private static boolean isPartOfAlteration(Entry entry) {
    return Purposes.getPurpose(entry) == EntryPurpose.CHECKED_ALTERATION
        && entry.getData().getAdded().getFileCount() == 0
        && entry.getData().getRemoved().getFileCount() == 0;
  }

  static void checkWriterId(String writerId, TableHeaderOrBuilder header) {
    // The id of a staged object accompanies the client's own, which the Iceberg catalog requires.
    if (writerId.startsWith(GENERATED_PREFIX) && !writerId.startsWith(StagedObject.WRITER_PREFIX)) {
      TableProperties.checkBatchIdOptional(header.getDefinition());
    }
  }
}
