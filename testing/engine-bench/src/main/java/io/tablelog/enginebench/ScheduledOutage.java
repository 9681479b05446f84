package io.tablelog.enginebench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An outage of a run on several machines, at a fixed time. The benchmark applies it to its own
 * writer and upsert processes. Whoever started the servers and the store applies it to those.
 *
 * @param machineIndexes the benchmark's machines that it affects
 */
record ScheduledOutage(
    boolean isKill, Duration startOffset, Duration length, List<Integer> machineIndexes) {
  private static final Pattern SYNTAX =
      Pattern.compile("(kill|pause):(\\d{1,9}):(\\d{1,9})(?::(\\d{1,9}(?:,\\d{1,9})*))?");

  static ScheduledOutage parseText(String text) {
    Matcher parts = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
    checkArgument(
        parts.matches(), "outage=%s is not kill|pause:START_SECONDS:SECONDS[:MACHINE,...]", text);
    return new ScheduledOutage(
        parts.group(1).equals("kill"),
        Duration.ofSeconds(Long.parseLong(parts.group(2))),
        Duration.ofSeconds(Long.parseLong(parts.group(3))),
        parts.group(4) == null
            ? List.of()
            : Splitter.on(',').splitToStream(parts.group(4)).map(Integer::valueOf).toList());
  }

  /** Waits for this outage, and returns when the processes of {@code machineIndex} run again. */
  Outage injectOutage(
      int machineIndex, ListMultimap<Role, WorkerProcess> workers, Settings settings, Instant start)
      throws IOException, InterruptedException {
    Iterable<WorkerProcess> targets =
        machineIndexes.contains(machineIndex)
            ? Iterables.concat(workers.get(Role.WRITER), workers.get(Role.UPSERTER))
            : List.of();
    sleepUntil(start.plus(startOffset));
    for (WorkerProcess worker : targets) {
      if (isKill) {
        worker.close();
      } else {
        WorkerProcess.sendSignal(worker.getHandle(), "STOP");
      }
    }
    sleepUntil(start.plus(startOffset).plus(length));
    long firstReadyOffsetMs = startOffset.plus(length).toMillis();
    long endOffsetMs = firstReadyOffsetMs;
    for (WorkerProcess worker : targets) {
      if (isKill) {
        worker.restartTasks(start, settings);
      } else {
        WorkerProcess.sendSignal(worker.getHandle(), "CONT");
      }
      endOffsetMs = Duration.between(start, Instant.now()).toMillis();
      worker.recordOutage(startOffset.toMillis(), endOffsetMs);
    }
    return new Outage(
        isKill ? "KILL" : "PAUSE", startOffset.toMillis(), firstReadyOffsetMs, endOffsetMs);
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), time).toMillis()));
  }
}
