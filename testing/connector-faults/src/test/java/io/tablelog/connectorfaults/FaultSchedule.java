package io.tablelog.connectorfaults;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.connectorfaults.FaultTarget.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Injects faults in a seeded order, and records them. Thread-safe. */
final class FaultSchedule {
  private record Fault(String role, Action action) {}

  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final Multiset<String> injectedFaults = ConcurrentHashMultiset.create();

  /** Applies each action once to each role of {@code target}. */
  void runRound(FaultTarget target, Random random) throws Exception {
    for (Fault fault : drawRound(target, random)) {
      injectFault(target, fault, random);
    }
  }

  void runRoundsUntil(FaultTarget target, Random random, BooleanSupplier isDone) throws Exception {
    Queue<Fault> faults = new ArrayDeque<>();
    while (!isDone.getAsBoolean()) {
      if (faults.isEmpty()) {
        faults.addAll(drawRound(target, random));
      }
      injectFault(target, faults.remove(), random);
    }
  }

  private static List<Fault> drawRound(FaultTarget target, Random random) {
    List<Fault> faults = new ArrayList<>();
    for (String role : target.getRoles()) {
      for (Action action : Action.values()) {
        faults.add(new Fault(role, action));
      }
    }
    Collections.shuffle(faults, random);
    return faults;
  }

  private void injectFault(FaultTarget target, Fault fault, Random random) throws Exception {
    // A fault's draws depend on timing, so they must not shift the order of later rounds.
    target.injectFault(fault.role(), fault.action(), new Random(random.nextLong()));
    String description = fault.action() + " " + fault.role();
    injectedFaults.add(description);
    System.out.printf("%4d s: %s%n", stopwatch.elapsed().toSeconds(), description);
  }

  Multiset<String> getInjectedFaults() {
    return ImmutableSortedMultiset.copyOf(injectedFaults);
  }
}
