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
    private final int smallUnitCount;
    private int largeUnitCount;

    private Allocation(int smallUnitCount, int largeUnitCount) {
      this.smallUnitCount = smallUnitCount;
      this.largeUnitCount = largeUnitCount;
    }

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

    @Override
    public void close() {
      smallWorkUnits.release(smallUnitCount);
      largeWorkUnits.release(largeUnitCount);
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
    int count = Math.min(unitCount, countUnits(byteCount));
    if (count <= unitCount / SMALL_WORK_DIVISOR) {
      smallWorkUnits.acquireUninterruptibly(count);
      return new Allocation(count, 0);
    }
    largeWorkUnits.acquireUninterruptibly(count);
    return new Allocation(0, count);
  }

  private static int countUnits(long byteCount) {
    return Ints.saturatedCast(LongMath.divide(byteCount, UNIT_BYTE_COUNT, RoundingMode.CEILING));
  }
}
