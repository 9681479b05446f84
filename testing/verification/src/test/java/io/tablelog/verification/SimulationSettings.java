package io.tablelog.verification;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The shape of one simulation. Each seed turns off a different subset of the operations and faults,
 * which finds more than having all of them on at once.
 *
 * @param tick the interval of the workers' aligned triggers, and the unit of all other durations
 * @param operations the operations to draw from, each repeated by its weight
 * @param directRatio the share of processes that do not use the servers
 * @param oldClientRatio the share of workers of format version 1; if positive, one creates the
 *     table
 * @param storesRetention whether only the table's property has the retention, and no cleaner
 * @param requestFaultRatio the share of storage and server requests that get a fault
 * @param stepFaultRatio the chance that a process pauses or crashes before any one task
 * @param erasureRatio the share of cleanup passes that erase at once
 */
record SimulationSettings(
    Duration tick,
    int tickCount,
    int serverCount,
    int workerCount,
    int cleanerCount,
    double directRatio,
    double oldClientRatio,
    Duration retention,
    boolean storesRetention,
    List<Operations.Kind> operations,
    List<FaultInjector.Kind> faults,
    double requestFaultRatio,
    double stepFaultRatio,
    double erasureRatio) {

  static SimulationSettings drawSettings(EventLoop loop) {
    Duration tick = loop.drawChance(0.25) ? Duration.ofMinutes(2) : Duration.ofSeconds(3);
    List<Operations.Kind> operations = new ArrayList<>();
    for (Operations.Kind kind : Operations.Kind.values()) {
      if (kind == Operations.Kind.APPEND
          || loop.drawChance(kind == Operations.Kind.DROP ? 0.2 : 0.7)) {
        operations.addAll(Collections.nCopies(kind.weight, kind));
      }
    }
    boolean hasFaults = loop.drawChance(0.9);
    int serverCount = loop.random.nextInt(4);
    // A few direct writers rarely lose enough races to use the inbox.
    boolean isContended = serverCount == 0 && loop.drawChance(0.25);
    return new SimulationSettings(
        tick,
        loop.random.nextInt(10, 30),
        serverCount,
        isContended ? 12 : loop.random.nextInt(2, 6),
        loop.random.nextInt(1, 3),
        loop.drawElement(List.of(0.0, 0.0, 0.3)),
        loop.drawElement(List.of(0.0, 0.3)),
        tick.multipliedBy(loop.drawElement(List.of(0L, 1L, 4L))),
        !operations.contains(Operations.Kind.REPLACE) && loop.drawChance(0.5),
        operations,
        List.of(FaultInjector.Kind.values()).stream()
            .filter(kind -> hasFaults && loop.drawChance(0.5))
            .toList(),
        hasFaults ? loop.drawElement(List.of(0.0, 0.003, 0.02, 0.1)) : 0,
        hasFaults ? loop.drawElement(List.of(0.0, 0.0003, 0.002)) : 0,
        loop.drawElement(List.of(0.0, 0.0, 0.2, 1.0)));
  }

  TableDefinition createDefinition() {
    return storesRetention
        ? Row.DEFINITION.applyChanges(
            SchemaChange.setProperty(TableProperties.RETENTION, retention.toMillis() + "ms"))
        : Row.DEFINITION;
  }

  CleanupOptions createCleanupOptions() {
    return storesRetention
        ? CleanupOptions.DEFAULT.withDefaultRetention(Duration.ZERO)
        : CleanupOptions.DEFAULT.withRetention(retention);
  }

  /** Returns whether a holder can be stopped or cut off while a cleaner works. */
  boolean mayCloseHeldLeases() {
    return dropsTable()
        || requestFaultRatio > 0
        || stepFaultRatio > 0
        || faults.stream().anyMatch(FaultInjector.Kind::isolatesOneNode);
  }

  /** Returns whether an upload can outlast its lease, or cleaners can race. */
  boolean mayNeedFullSweep() {
    return cleanerCount > 1
        || dropsTable()
        || !faults.isEmpty()
        || requestFaultRatio > 0
        || stepFaultRatio > 0;
  }

  /** Returns whether nothing can break a hold: no fault, and no committer that lacks it. */
  boolean keepsHolds() {
    return faults.isEmpty()
        && requestFaultRatio == 0
        && stepFaultRatio == 0
        && (serverCount == 0 || (serverCount == 1 && directRatio == 0));
  }

  private boolean dropsTable() {
    return operations.contains(Operations.Kind.DROP)
        || operations.contains(Operations.Kind.REPLACE);
  }
}
