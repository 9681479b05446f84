package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tablelog.cli.framework.Processes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/** A Spark application that runs a stream for each of its writers. */
final class SparkStreams implements FaultTarget {
  /** Spark logs this after it has written a micro-batch's offset entry, and before it runs it. */
  private static final Pattern BATCH_START =
      Pattern.compile("Committed offsets for batch (\\d+)\\.");

  private final SparkApplication application;
  private final SparkCheckpoints checkpoints;
  private final List<String> writers;

  SparkStreams(SparkInstallation spark, SparkCheckpoints checkpoints, List<String> writers)
      throws IOException {
    this.checkpoints = checkpoints;
    this.writers = writers;
    application =
        new SparkApplication(
            spark.startApplication("driver-" + writers.get(0), "StreamJob", writers));
  }

  @Override
  public List<String> getRoles() {
    return List.of("stream driver", "stream executor");
  }

  @Override
  public void injectFault(String role, Action action, Random random) throws Exception {
    boolean isInjected = false;
    while (!isInjected) {
      isInjected = application.tryInjectFault(role.equals("stream driver"), action, random);
    }
  }

  /**
   * Pauses a driver until its replacement has deleted the checkpoint entries that it will write
   * next. Create-if-absent then accepts those, so only the epoch can fence the driver.
   */
  @Override
  public void injectFinalFault() throws Exception {
    ChildProcess paused = application.pauseOnlyDriver();
    Map<String, Long> nextBatchIds =
        Maps.toMap(writers, writer -> checkpoints.readBatchIds(writer).getMax() + 1);
    for (String writer : writers) {
      application.runReplacementUntil(
          () -> checkpoints.readBatchIds(writer).getMin() > nextBatchIds.get(writer));
      assertThat(checkpoints.listOffsetLog(writer)).contains(".tablelog-epoch-2");
    }
    int startedCount = listStartedBatchIds(paused).size();
    Processes.sendSignal(paused.process().toHandle(), "CONT");
    assertThat(paused.process().waitFor())
        .as("the exit code; see %s", paused.logFile())
        .isNotZero();
    assertThat(listStartedBatchIds(paused).stream().skip(startedCount))
        .as("the micro-batches that the resumed driver started; see %s", paused.logFile())
        .allMatch(
            batchId -> nextBatchIds.containsValue(batchId + 1), "had its entry before the pause");
    System.out.printf("A driver failed after its entries were deleted: %s%n", paused.logFile());
  }

  private static List<Long> listStartedBatchIds(ChildProcess driver) throws IOException {
    return BATCH_START
        .matcher(Files.readString(driver.logFile(), StandardCharsets.ISO_8859_1))
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }

  @Override
  public void awaitCompletion() throws Exception {
    application.awaitCompletion();
    assertThat(application.drivers().getCopies())
        .as("the drivers, of which one must have logged \"%s\"", BATCH_START)
        .anySatisfy(driver -> assertThat(listStartedBatchIds(driver)).isNotEmpty());
  }
}
