package io.tablelog.core.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches and the size of the log objects after a checkpoint. Immutable. */
public final class LogTail {
  static final LogTail EMPTY = new LogTail(null, new Summary(0, 0, List.of()));

  private record Summary(long sequence, long byteCount, List<BatchRecord> batches) {}

  private final @Nullable LogTail previous;
  private final Summary newest;
  private final long byteCount;

  private LogTail(@Nullable LogTail previous, Summary newest) {
    this.previous = previous;
    this.newest = newest;
    this.byteCount = newest.byteCount() + (previous == null ? 0 : previous.byteCount);
  }

  /** Returns the bytes that replaying the tail reads, staged file lists included. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the batches of the objects after {@code sequence}, by ascending version. */
  public List<BatchRecord> listBatchesAfter(long sequence) {
    List<BatchRecord> batches = new ArrayList<>();
    listAfter(sequence).forEach(summary -> batches.addAll(summary.batches()));
    return batches;
  }

  LogTail appendFile(LogFile file, List<Entry> entries, TableHeader header) {
    long stagedByteCount =
        entries.stream().mapToLong(entry -> countStagedBytes(entry.getData())).sum();
    return new LogTail(
        this,
        new Summary(
            file.getSequence(),
            file.byteCount() + stagedByteCount,
            entries.stream()
                .flatMap(entry -> EntryBatches.listRecords(entry, header).stream())
                .toList()));
  }

  LogTail removeThrough(long sequence) {
    LogTail remainder = EMPTY;
    for (Summary summary : listAfter(sequence)) {
      remainder = new LogTail(remainder, summary);
    }
    return remainder;
  }

  private List<Summary> listAfter(long sequence) {
    List<Summary> summaries = new ArrayList<>();
    for (LogTail tail = this;
        tail != null && tail.newest.sequence() > sequence;
        tail = tail.previous) {
      summaries.add(tail.newest);
    }
    return Lists.reverse(summaries);
  }

  private static long countStagedBytes(DataChange change) {
    long byteCount = 0;
    for (PartReference part :
        Iterables.concat(change.getAdded().getPartsList(), change.getRemoved().getPartsList())) {
      byteCount += part.getFiles().getAddedByteCount();
    }
    return byteCount;
  }
}
