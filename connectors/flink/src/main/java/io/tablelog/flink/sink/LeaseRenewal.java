package io.tablelog.flink.sink;

import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Renews the leases of other subtasks, which may finish long before their files are committed. */
public final class LeaseRenewal implements AutoCloseable {
  private static final int CHECKS_PER_TIMEOUT = 6;

  private final Table table;
  private final Duration period;
  private final Predicate<LeaseInfo> isSelected;
  private final Set<Long> leaseIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;

  /** Renews the leases that match {@code isSelected}, and those of {@link #addLeases}. */
  public LeaseRenewal(Table table, Duration leaseTimeout, Predicate<LeaseInfo> isSelected) {
    this.table = table;
    this.period = leaseTimeout.dividedBy(CHECKS_PER_TIMEOUT);
    this.isSelected = isSelected;
    this.task = new PeriodicTask("lease-renewal", period, this::renewLeases);
  }

  public void addLeases(List<Long> ids) {
    leaseIds.addAll(ids);
  }

  /** Renews those of the leases that no other subtask has renewed in the last period. */
  public void renewLeases() {
    Set<Long> closedIds = new HashSet<>(leaseIds);
    Instant dueTime = table.getClock().instant().minus(period);
    for (LeaseInfo lease : table.getLeases()) {
      if ((closedIds.remove(lease.id()) || isSelected.test(lease))
          && (lease.marked() || lease.renewedAt().isBefore(dueTime))) {
        try {
          table.renewLease(lease.id());
        } catch (LeaseClosedException e) {
          closedIds.add(lease.id());
        }
      }
    }
    leaseIds.removeAll(closedIds);
  }

  @Override
  public void close() {
    task.close();
  }
}
