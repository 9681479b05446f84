package io.tablelog.flink;

import java.util.ArrayList;
import java.util.List;

/**
 * Gives each SQL sink of one job its own writer id. Ids are assigned while Flink builds the job's
 * graph, so a statement that was only explained, or whose planning failed, takes none.
 */
final class SqlWriterIds {
  private static final ThreadLocal<SqlWriterIds> NEXT_JOB =
      ThreadLocal.withInitial(SqlWriterIds::new);

  private final List<SinkSettings> assigned = new ArrayList<>();

  private SqlWriterIds() {}

  /** Returns the instance that all sinks share until this thread builds a job's graph. */
  static SqlWriterIds getForNextJob() {
    return NEXT_JOB.get();
  }

  /** Returns {@code requested}, with a suffix if an earlier sink has its table and writer id. */
  SinkSettings assignWriterId(SinkSettings requested) {
    NEXT_JOB.remove();
    SinkSettings settings = requested;
    for (int number = 2; assigned.stream().anyMatch(settings::sharesWriterId); number++) {
      settings = requested.withWriterId(requested.writerId() + "#" + number);
    }
    assigned.add(settings);
    return settings;
  }
}
