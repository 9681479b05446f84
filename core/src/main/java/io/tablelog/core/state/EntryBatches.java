package io.tablelog.core.state;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.TableHeaderOrBuilder;
import java.util.ArrayList;
import java.util.List;

/** Derives what an entry adds to the batch map. */
public final class EntryBatches {
  private EntryBatches() {}

  /** Returns the record of the entry's own batch, followed by those of its members. */
  public static List<BatchRecord> listRecords(Entry entry, TableHeaderOrBuilder header) {
    BatchKey key = BatchScopes.resolveKey(entry.getBatch(), header);
    List<BatchRecord> records = new ArrayList<>(1 + entry.getMembersCount());
    records.add(createRecord(key, entry.getVersion(), entry.getSourceId()));
    for (GroupMember member : entry.getMembersList()) {
      records.add(createRecord(createKey(key, member), entry.getVersion(), member.getSourceId()));
    }
    return records;
  }

  /** Returns the key of a member of the entry that has {@code entryKey}. */
  public static BatchKey createKey(BatchKey entryKey, GroupMember member) {
    return BatchKey.newBuilder()
        .setIncarnation(entryKey.getIncarnation())
        .setWriterId(member.getWriterId())
        .setBatchNumber(member.getBatchNumber())
        .build();
  }

  private static BatchRecord createRecord(BatchKey key, long version, String sourceId) {
    return BatchRecord.newBuilder().setKey(key).setVersion(version).setSourceId(sourceId).build();
  }
}
