package io.tablelog.bench.driver;

import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.workload.TableGroup;
import java.util.List;

/** A table format or service. Methods block, and may be called concurrently. */
public interface SystemUnderTest extends AutoCloseable {
  /** What a client does, which decides with whom it shares connections. */
  enum ClientRole {
    WRITER,
    MERGE,
    DASHBOARD
  }

  /** The head of a table: its files, and the versions that follow the preload. */
  record FinalState(long version, FileDigest files, List<LogEntry> log) {}

  /** Creates a table with the files and the history of {@code group}. */
  Preload preloadTable(String tableName, TableGroup group, long seed);

  /** Makes the servers load a table, as they would have if they had served its preload. */
  void warmTable(String tableName);

  /** Returns the handle of one simulated client process. */
  TableClient connectClient(String tableName, ClientRole role);

  /** Runs one cleanup pass. */
  void runCleanup(String tableName);

  /** Stops the retries and the background work of all clients, as far as possible. */
  void stopClients();

  FinalState readFinalState(String tableName, long preloadVersion);

  /** Loads the entire file list of a table into this process, and returns the file count. */
  long loadFullIndex(String tableName);

  @Override
  void close();
}
