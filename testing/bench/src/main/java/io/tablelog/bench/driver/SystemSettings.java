package io.tablelog.bench.driver;

import io.tablelog.bench.workload.CleanupSettings;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How to reach a system under test.
 *
 * @param store the warehouse, which the system does not close
 * @param cleanupStore the same warehouse, for cleanup: its deletions are recorded
 * @param servers the table servers; empty for direct mode
 * @param maxStaleness the staleness that dashboards accept; zero for linearizable reads
 * @param readServerCount the servers that share a table's reads, if not the default
 */
public record SystemSettings(
    ObjectStore store,
    ObjectStore cleanupStore,
    List<String> servers,
    CleanupSettings cleanup,
    Duration maxStaleness,
    Optional<Integer> readServerCount) {}
