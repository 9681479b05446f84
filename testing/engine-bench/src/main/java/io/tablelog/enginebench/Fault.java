package io.tablelog.enginebench;

/** A failure of processes that the benchmark has started. */
enum Fault {
  /** Affects each server in turn, so that one outage is that of the table's committer. */
  KILL_SERVER,
  PAUSE_SERVER,
  /** Affects the sequencer that has used the most processor time in the preceding second. */
  KILL_SEQUENCER,
  PAUSE_SEQUENCER,
  /** Lets that sequencer run for 50 ms of every 500 ms. */
  SLOW_SEQUENCER,
  /** Affects the first process of the upsert streams. */
  KILL_UPSERTER,
  PAUSE_UPSERTER,
  /** Affects a third of the servers, of the writer processes and of the upsert processes. */
  KILL_THIRD,
  PAUSE_THIRD,
  /** Kills all servers, and starts them again at once. */
  RESTART_SERVERS;

  boolean isPause() {
    return this == PAUSE_SERVER
        || this == PAUSE_SEQUENCER
        || this == SLOW_SEQUENCER
        || this == PAUSE_UPSERTER
        || this == PAUSE_THIRD;
  }

  boolean affectsSequencer() {
    return this == KILL_SEQUENCER || this == PAUSE_SEQUENCER || this == SLOW_SEQUENCER;
  }
}
