package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Detects an iterable that does not start again, such as a cursor, with which a retried job would
 * commit only the rows that its earlier attempt left unread. Thread-safe.
 */
final class RepeatableRows implements Iterable<List<?>> {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Iterable<? extends List<?>> rows;
  private boolean hadRows;

  /** The longest pass whose rows are not committed. Each later pass must start with those rows. */
  private @Nullable Pass uncommittedPass;

  RepeatableRows(Iterable<? extends List<?>> rows) {
    this.rows = rows;
  }

  @Override
  public synchronized Iterator<List<?>> iterator() {
    Iterator<? extends List<?>> iterator = rows.iterator();
    boolean hasRows = iterator.hasNext();
    checkRepeatable(hasRows || !hadRows, "is exhausted");
    hadRows = hasRows;
    return rows instanceof Collection
        ? Iterators.unmodifiableIterator(iterator)
        : new Pass(iterator, uncommittedPass);
  }

  /** Returns a job that runs {@code job}, and whose commit lets the next pass have other rows. */
  Job trackCommits(Job job) {
    if (rows instanceof Collection) {
      return job;
    }
    return new Job() {
      @Override
      public JobResult commitBatch(BatchId batch) {
        return recordCommit(job.commitBatch(batch));
      }

      @Override
      public JobResult commitWithoutBatchId() {
        return recordCommit(job.commitWithoutBatchId());
      }
    };
  }

  @CanIgnoreReturnValue
  private synchronized JobResult recordCommit(JobResult result) {
    // The duplicate of an earlier batch does not commit the rows of an incomplete pass.
    if (uncommittedPass != null && uncommittedPass.isComplete) {
      uncommittedPass = null;
    }
    return result;
  }

  private static void checkRepeatable(boolean isRepeatable, String reason) {
    checkArgument(
        isRepeatable,
        "the rows must be read again, but their Iterable %s; pass a Collection, or an Iterable that returns the same rows each time",
        reason);
  }

  /** Hashes by content, because arrays and some collections and character sequences do not. */
  private static long hashValue(@Nullable Object value) {
    long hash = 0;
    if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        hash = combineHashes(hash, hashValue(element));
      }
    } else if (value instanceof Map<?, ?> entries) {
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        hash += combineHashes(hashValue(entry.getKey()), hashValue(entry.getValue()));
      }
    } else if (value instanceof byte[] bytes) {
      hash = Arrays.hashCode(bytes);
    } else {
      hash = Objects.hashCode(value instanceof CharSequence text ? text.toString() : value);
    }
    return hash;
  }

  private static long combineHashes(long first, long second) {
    return (Long.rotateLeft(first, 31) + second + 1) * HASH_MULTIPLIER;
  }

  private final class Pass implements Iterator<List<?>> {
    private final Iterator<? extends List<?>> iterator;
    private final long expectedRowCount;
    private final long expectedHash;
    private long rowCount;
    private long hash;
    private volatile boolean isComplete;

    @SuppressWarnings("ReferenceEquality")
    Pass(Iterator<? extends List<?>> iterator, @Nullable Pass earlier) {
      checkRepeatable(earlier == null || earlier.iterator != iterator, "returns a used Iterator");
      this.iterator = iterator;
      this.expectedRowCount = earlier == null ? 0 : earlier.rowCount;
      this.expectedHash = earlier == null ? 0 : earlier.hash;
    }

    @Override
    public boolean hasNext() {
      if (iterator.hasNext()) {
        return true;
      }
      checkRepeatable(rowCount >= expectedRowCount, "returns fewer rows than before");
      isComplete = true;
      return false;
    }

    @Override
    public List<?> next() {
      List<?> row = iterator.next();
      synchronized (RepeatableRows.this) {
        hash = combineHashes(hash, hashValue(row));
        rowCount++;
        checkRepeatable(
            rowCount != expectedRowCount || hash == expectedHash, "returns other rows than before");
        if (rowCount >= expectedRowCount) {
          uncommittedPass = this;
        }
      }
      return row;
    }
  }
}
