package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Merges, one after the other. The next starts when a fault is due and the last has succeeded. */
final class SparkMerges implements FaultTarget {
  /**
   * A merge covers this many ids on each side of the input's end, so streams append to its keys.
   */
  private static final long ID_MARGIN = 30_000;

  private final SparkInstallation spark;
  private final String syntax;
  private final Input input;
  private final EventsTable events;
  private final Map<Merge, SparkApplication> applications = new LinkedHashMap<>();

  SparkMerges(SparkInstallation spark, String syntax, Input input, EventsTable events) {
    this.spark = spark;
    this.syntax = syntax;
    this.input = input;
    this.events = events;
  }

  List<Merge> getMerges() {
    return List.copyOf(applications.keySet());
  }

  @Override
  public List<String> getRoles() {
    return List.of("merge driver", "merge executor");
  }

  @Override
  public void injectFault(String role, Action action, Random random) throws Exception {
    do {
      if (applications.isEmpty() || getLastApplication().drivers().hasSucceeded()) {
        startMerge();
      }
    } while (!getLastApplication().tryInjectFault(role.equals("merge driver"), action, random));
  }

  private void startMerge() throws IOException {
    long middleId = input.getRowCount() / 2 * 2;
    Merge merge =
        new Merge(applications.size() + 1, Math.max(0, middleId - ID_MARGIN), middleId + ID_MARGIN);
    List<String> arguments =
        List.of(
            syntax,
            String.join(",", EventsTable.WRITERS),
            Integer.toString(merge.revision()),
            Long.toString(merge.startId()),
            Long.toString(merge.endId()));
    applications.put(
        merge,
        new SparkApplication(
            spark.startApplication("merge-" + merge.revision(), "MergeJob", arguments)));
  }

  void awaitLastCommit() throws Exception {
    Service drivers = getLastApplication().drivers();
    drivers.superviseUntil(drivers::hasSucceeded);
  }

  @Override
  public void awaitCompletion() throws Exception {
    for (SparkApplication application : applications.values()) {
      application.awaitCompletion();
    }
  }

  /** Runs the first merge again, as an operator who missed its success would. */
  void rerunFirstMerge() throws Exception {
    applications.values().iterator().next().drivers().startCopy().awaitSuccess();
  }

  /** Every run of a merge that reported a version, be it a zombie or a rerun, has the same one. */
  void checkReportedVersions() {
    applications.forEach(
        (merge, application) ->
            assertThat(application.drivers().getCopies())
                .flatMap(driver -> driver.readOutput().lines().toList())
                .filteredOn(line -> line.startsWith("version "))
                .containsOnly("version " + events.getMergeVersion(merge)));
  }

  private SparkApplication getLastApplication() {
    return Iterables.getLast(applications.values());
  }
}
