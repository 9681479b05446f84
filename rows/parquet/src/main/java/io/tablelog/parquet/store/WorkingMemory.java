package io.tablelog.parquet.store;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import java.math.RoundingMode;
import java.util.concurrent.Semaphore;

/**
 * A budget of bytes that the threads of a process share. Work waits for it in the order of arrival,
 * and runs alone if it needs all of it. Small work has a further quarter to itself, so that it does
 * not wait behind large work. Thread-safe.
 */
public final class WorkingMemory {
  /** For the changes of the sequencers' groups in progress, and the states of their keys. */
  public static final WorkingMemory GROUPS =
      new WorkingMemory(Runtime.getRuntime().maxMemory() / 4);

  /** For the fetched bytes of the files whose rows partial upserts read. */
  public static final WorkingMemory OLD_FILES =
      new WorkingMemory(Runtime.getRuntime().maxMemory() / 8);

  private static final int UNIT_BYTE_COUNT = 1024;
  private static final int SMALL_WORK_DIVISOR = 64;

  private final int unitCount;
  private final Semaphore largeWorkUnits;
  private final Semaphore smallWorkUnits;

  /** A part of the budget. Not thread-safe. */
  public final class Allocation implements AutoCloseable {
    private int smallUnitCount;
    private int largeUnitCount;

    /** The units that {@link #close} has released, and that {@link #reacquireBytes} takes. */
    private int releasedUnitCount;

    private Allocation() {}

    /** Returns whether the allocation has, or gets without a wait, {@code byteCount} in total. */
    public boolean tryGrowTo(long byteCount) {
      int missingCount = countUnits(byteCount) - smallUnitCount - largeUnitCount;
      if (missingCount <= 0) {
        return true;
      }
      boolean isGranted =
          !largeWorkUnits.hasQueuedThreads() && largeWorkUnits.tryAcquire(missingCount);
      largeUnitCount += isGranted ? missingCount : 0;
      return isGranted;
    }

    /** Returns whether other work waits for a budget of which this allocation has a part. */
    public boolean hasWaiters() {
      return (smallUnitCount > 0 && smallWorkUnits.hasQueuedThreads())
          || (largeUnitCount > 0 && largeWorkUnits.hasQueuedThreads());
    }

    /** Blocks until a closed allocation has its bytes again. Does nothing to an open one. */
    public void reacquireBytes() {
      if (releasedUnitCount > 0) {
        acquireUnits(releasedUnitCount);
        releasedUnitCount = 0;
      }
    }

    /** Releases the bytes. Idempotent. */
    @Override
    public void close() {
      smallWorkUnits.release(smallUnitCount);
      largeWorkUnits.release(largeUnitCount);
      releasedUnitCount += smallUnitCount + largeUnitCount;
      smallUnitCount = 0;
      largeUnitCount = 0;
    }

    private void acquireUnits(int requestedCount) {
      int count = Math.min(unitCount, requestedCount);
      if (count <= unitCount / SMALL_WORK_DIVISOR) {
        smallWorkUnits.acquireUninterruptibly(count);
        smallUnitCount = count;
      } else {
        largeWorkUnits.acquireUninterruptibly(count);
        largeUnitCount = count;
      }
    }
  }

  public WorkingMemory(long byteCount) {
    unitCount = countUnits(byteCount);
    largeWorkUnits = new Semaphore(unitCount, /* fair= */ true);
    smallWorkUnits = new Semaphore(unitCount / 4, /* fair= */ true);
  }

  public long getByteCount() {
    return (long) unitCount * UNIT_BYTE_COUNT;
  }

  /** Blocks until {@code byteCount} is free, or the whole budget if that is less. */
  public Allocation allocateBytes(long byteCount) {
    Allocation allocation = new Allocation();
    allocation.acquireUnits(countUnits(byteCount));
    return allocation;
  }

  private static int countUnits(long byteCount) {
    return Ints.saturatedCast(LongMath.divide(byteCount, UNIT_BYTE_COUNT, RoundingMode.CEILING));
  }
}
