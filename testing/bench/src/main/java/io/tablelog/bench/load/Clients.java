package io.tablelog.bench.load;

import java.io.IOException;
import java.util.List;

/** The writers, merges and dashboards of a run, in this process or in others. */
public interface Clients {
  /** Connects the clients, before the run's clock starts. */
  void connectClients(List<LoadedTable> tables) throws IOException, InterruptedException;

  /**
   * Makes the calls and applies the client faults, after the run's clock has been set. Returns when
   * no call is pending or the grace period has passed, with all calls recorded in the tables'
   * histories and in the run's measurements.
   */
  void runClients() throws IOException, InterruptedException;
}
