package io.tablelog.core.engine;

import io.tablelog.core.lock.LockListener;
import java.time.Duration;

/**
 * Settings of an {@link EnginePool}.
 *
 * @param serverAddress the address under which clients know this server, or empty for a direct
 *     client
 * @param cacheByteCount the heap that cached checkpoint parts and log objects may use
 * @param checkpointObjectCount the number of log objects after which a checkpoint is written
 * @param checkpointByteCount the size of the log tail after which a checkpoint is written
 * @param checkpointLeaseTimeout when the objects of a killed checkpoint writer become garbage
 * @param idleTimeout how long an unused table stays in memory
 */
public record EngineSettings(
    String serverAddress,
    long cacheByteCount,
    long checkpointObjectCount,
    long checkpointByteCount,
    Duration checkpointLeaseTimeout,
    Duration idleTimeout,
    LockListener lockListener) {

  /** Returns the settings of a direct client, whose caches take up to a quarter of the heap. */
  public static EngineSettings createDefault() {
    return new EngineSettings(
        "",
        Runtime.getRuntime().maxMemory() / 4,
        128,
        16 << 20,
        Duration.ofMinutes(10),
        Duration.ofMinutes(5),
        LockListener.NONE);
  }

  public EngineSettings withServerAddress(String address) {
    return new EngineSettings(
        address,
        cacheByteCount,
        checkpointObjectCount,
        checkpointByteCount,
        checkpointLeaseTimeout,
        idleTimeout,
        lockListener);
  }

  public EngineSettings withCacheByteCount(long byteCount) {
    return new EngineSettings(
        serverAddress,
        byteCount,
        checkpointObjectCount,
        checkpointByteCount,
        checkpointLeaseTimeout,
        idleTimeout,
        lockListener);
  }

  public EngineSettings withLockListener(LockListener listener) {
    return new EngineSettings(
        serverAddress,
        cacheByteCount,
        checkpointObjectCount,
        checkpointByteCount,
        checkpointLeaseTimeout,
        idleTimeout,
        listener);
  }

  /** Sets both checkpoint triggers. {@link Long#MAX_VALUE} turns one off. */
  public EngineSettings withCheckpointInterval(long objectCount, long byteCount) {
    return new EngineSettings(
        serverAddress,
        cacheByteCount,
        objectCount,
        byteCount,
        checkpointLeaseTimeout,
        idleTimeout,
        lockListener);
  }
}
