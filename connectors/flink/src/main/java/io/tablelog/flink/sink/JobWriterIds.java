package io.tablelog.flink.sink;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.tablelog.jobs.DefaultStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each sink of one job its own writer id. Ids are assigned while Flink builds the job's
 * graph, so a statement that was only explained, or whose planning failed, takes none.
 */
public final class JobWriterIds {
  private static final ThreadLocal<JobWriterIds> NEXT_JOB =
      ThreadLocal.withInitial(JobWriterIds::new);

  private final List<SinkSettings> assigned = new ArrayList<>();
  private final SetMultimap<String, String> defaultSinkUidsByTable = LinkedHashMultimap.create();

  private JobWriterIds() {}

  /** Returns the instance that all sinks share until this thread builds a job's graph. */
  public static JobWriterIds getForNextJob() {
    return NEXT_JOB.get();
  }

  /** Returns {@code requested}, with a suffix if an earlier sink has its table and writer id. */
  public SinkSettings assignWriterId(SinkSettings requested) {
    NEXT_JOB.remove();
    SinkSettings settings = requested;
    for (int number = 2; assigned.stream().anyMatch(settings::sharesWriterId); number++) {
      settings = requested.withWriterId(requested.writerId() + "#" + number);
    }
    assigned.add(settings);
    return settings;
  }

  /** Returns the id of the sink {@code sinkUid}, for which the user has configured none. */
  public String assignDefaultWriterId(String tableId, String sinkUid) {
    NEXT_JOB.remove();
    defaultSinkUidsByTable.put(tableId, sinkUid);
    return DefaultStream.formatWriterId(
        Iterables.indexOf(defaultSinkUidsByTable.get(tableId), sinkUid::equals));
  }
}
