package io.tablelog.verification;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Injects random faults until it is stopped, and then ends those in progress. */
final class FaultInjector {
  enum Kind {
    CRASH,
    PAUSE,
    STORAGE_OUTAGE,
    STORAGE_PARTITION,
    NETWORK_PARTITION,
    WRONG_CLOCK,
    DAMAGED_CHECKPOINT,
    WRONG_HINT;

    boolean isolatesOneNode() {
      return this == PAUSE || this == STORAGE_PARTITION || this == NETWORK_PARTITION;
    }
  }

  private static final List<Delivery> FAULTY_DELIVERIES =
      Arrays.stream(Delivery.values()).filter(delivery -> delivery != Delivery.NORMAL).toList();
  private static final List<Duration> CLOCK_ERRORS =
      List.of(
          Duration.ofSeconds(10), Duration.ofMinutes(4), Duration.ofHours(1), Duration.ofDays(400));

  private final Simulation simulation;
  private final SimulationSettings settings;
  private final EventLoop loop;
  private final SimulatedStorage storage;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean active = true;
  private boolean hasWrongClock;
  private boolean hasDamagedCheckpoint;

  FaultInjector(Simulation simulation) {
    this.simulation = simulation;
    this.settings = simulation.settings;
    this.loop = simulation.cluster.loop;
    this.storage = simulation.cluster.storage;
  }

  void startFaults() {
    storage.deliveryPolicy = request -> drawDelivery();
    storage.heldRequestListener = this::scheduleRepair;
    simulation.cluster.networkPolicy = this::drawDelivery;
    for (int count = 0; !settings.faults().isEmpty() && count < settings.tickCount() / 2; count++) {
      // Work starts on a tick, so most faults hit shortly after one.
      Duration time =
          settings
              .tick()
              .multipliedBy(loop.random.nextInt(settings.tickCount()))
              .plus(loop.drawDuration(Duration.ofSeconds(1)));
      loop.scheduleTask(time, () -> injectFault(loop.drawElement(settings.faults())));
    }
  }

  void stopFaults() {
    active = false;
    List.copyOf(repairs).forEach(Runnable::run);
  }

  boolean hasDamagedCheckpoint() {
    return hasDamagedCheckpoint;
  }

  /** Runs before each task of each process. */
  void handleStep(Node node) {
    if (active && loop.drawChance(settings.stepFaultRatio())) {
      interruptNode(node, loop.drawChance(0.5));
    }
  }

  private Delivery drawDelivery() {
    return active && loop.drawChance(settings.requestFaultRatio())
        ? loop.drawElement(FAULTY_DELIVERIES)
        : Delivery.NORMAL;
  }

  private void injectFault(Kind kind) {
    List<Node> nodes = simulation.listLiveNodes();
    if (!active || nodes.isEmpty()) {
      return;
    }
    Node node = loop.drawElement(nodes);
    loop.traceEvent(() -> "fault " + kind + " on " + node.name);
    simulation.statistics.add("fault " + kind);
    switch (kind) {
      case CRASH, PAUSE -> interruptNode(node, kind == Kind.CRASH);
      case STORAGE_OUTAGE -> toggleFault(on -> storage.unavailable = on);
      case STORAGE_PARTITION -> toggleFault(on -> node.cutOffFromStorage = on);
      case NETWORK_PARTITION -> toggleFault(on -> node.cutOffFromNetwork = on);
      case WRONG_CLOCK -> skewClock(node);
      case DAMAGED_CHECKPOINT -> damageCheckpoint();
      case WRONG_HINT -> {
        long sequence = loop.random.nextLong(2 * simulation.cluster.model.getSequence() + 2);
        putObject("log_hint", Long.toString(sequence).getBytes(US_ASCII));
        putObject("log_pack_" + sequence / 16 % 16, new byte[loop.random.nextInt(64)]);
        simulation.cluster.model.erasure.hasDamagedPack = true;
      }
    }
  }

  private void interruptNode(Node node, boolean crashes) {
    if (crashes) {
      node.crashNode();
      scheduleRepair(() -> simulation.replaceProcess(node));
    } else {
      node.pauseNode();
      scheduleRepair(node::resumeNode);
      if (loop.drawChance(0.3)) {
        simulation.duplicateProcess(node);
      }
    }
  }

  /** Makes one clock wrong for a while. The promises about time assume that only one is. */
  private void skewClock(Node node) {
    if (hasWrongClock) {
      return;
    }
    hasWrongClock = true;
    Duration error = loop.drawElement(CLOCK_ERRORS).multipliedBy(loop.drawChance(0.5) ? 1 : -1);
    if (loop.drawChance(0.7)) {
      toggleFault(on -> node.clockOffset = on ? error : Duration.ZERO);
      return;
    }
    if (error.isNegative()) {
      // Only the writer's timestamp then bounds an age, and a delayed write lands long after it.
      simulation.cluster.model.protection.minimumRetention = Duration.ZERO;

      simulation.cluster.model.protection.minimumLeaseAgeRatio = 0.5;
    }
    toggleFault(on -> storage.clockOffset = on ? error : Duration.ZERO);
  }

  private void damageCheckpoint() {
    List<String> keys = simulation.cluster.model.protection.getCheckpointKeys();
    String key = keys.isEmpty() ? "absent" : loop.drawElement(keys);
    byte[] bytes =
        storage
            .objects
            .getObject(StoredTable.PREFIX + key)
            .join()
            .map(object -> object.bytes())
            .orElse(new byte[0]);
    if (bytes.length == 0) {
      return;
    }
    hasDamagedCheckpoint = true;
    int index = loop.random.nextInt(bytes.length);
    switch (loop.random.nextInt(3)) {
      case 0 -> storage.objects.deleteObjects(List.of(StoredTable.PREFIX + key)).join();
      case 1 -> putObject(key, Arrays.copyOf(bytes, index));
      default -> {
        bytes[index] ^= (byte) (1 << loop.random.nextInt(8));
        putObject(key, bytes);
      }
    }
  }

  private void putObject(String key, byte[] bytes) {
    storage.objects.putObject(StoredTable.PREFIX + key, bytes).join();
  }

  private void toggleFault(Consumer<Boolean> setter) {
    setter.accept(true);
    scheduleRepair(() -> setter.accept(false));
  }

  /** Runs {@code repair} once, within 10 ticks (20 minutes with the long tick) or at the stop. */
  private void scheduleRepair(Runnable repair) {
    Runnable once =
        new Runnable() {
          @Override
          public void run() {
            if (repairs.remove(this)) {
              repair.run();
            }
          }
        };
    repairs.add(once);
    Duration limit =
        loop.drawElement(
            List.of(
                Duration.ofMillis(300), Duration.ofSeconds(5), settings.tick().multipliedBy(10)));
    loop.scheduleTask(loop.drawChance(0.5) ? limit : loop.drawDuration(limit), once);
  }
}
