package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.file.DataFile;
import io.tablelog.verification.SimulatedStorage.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two passes over one table, on a store whose deletions are slow. Each step has one file. */
class ConcurrentCleanupTest extends ScenarioTest {
  private static final int FILE_COUNT = 20;
  private static final StepLimits LIMITS = new StepLimits(1, 1000, 1000, 1000, 1000);

  private final List<DataFile> files = new ArrayList<>();
  private Cluster.Client firstCleaner;
  private Cluster.Client secondCleaner;
  private CompletableFuture<CleanupResult> firstPass;
  private CompletableFuture<CleanupResult> secondPass;

  @BeforeEach
  void startPasses() {
    for (int index = 0; index < FILE_COUNT; index++) {
      files.add(appendAndClose("a"));
      deleteRows("a");
    }
    storage.extraLatency = request -> Duration.ofSeconds(request.method() == Method.DELETE ? 2 : 0);
    firstCleaner = startClient();
    firstPass = firstCleaner.runCleanup(NO_RETENTION, LIMITS);
    loop.runUntil(() -> !hasObject(files.get(2)), Duration.ofMinutes(1));
    secondCleaner = startClient();
    secondPass = secondCleaner.runCleanup(NO_RETENTION, LIMITS);
  }

  @Test
  void repeatsAtMostTwoStepsOfAnotherPass() {
    long secondCount = loop.awaitResult(secondPass).removedFileCount();

    assertThat(files).noneMatch(this::hasObject);
    assertThat(loop.awaitResult(firstPass).removedFileCount() + secondCount)
        .isLessThanOrEqualTo(FILE_COUNT + 2);
  }

  @Test
  void resumesWhenTheOtherPassStops() {
    loop.runUntil(() -> !hasObject(files.get(FILE_COUNT / 2)), Duration.ofMinutes(5));
    firstCleaner.node().crashNode();

    loop.awaitResult(secondPass);

    assertThat(files).noneMatch(this::hasObject);
  }

  @Test
  void resumesWithinMinutesAfterItsOwnLongPause() {
    storage.extraLatency =
        request -> {
          boolean deletes = request.method() == Method.DELETE;
          if (deletes
              && request.node() == secondCleaner.node()
              && !firstCleaner.node().isCrashed()) {
            secondCleaner.node().pauseNode();
          }
          return Duration.ofSeconds(deletes ? 2 : 0);
        };
    loop.runUntil(() -> !hasObject(files.get(FILE_COUNT / 2)), Duration.ofMinutes(5));
    firstCleaner.node().crashNode();
    loop.advanceTime(Duration.ofHours(1));
    secondCleaner.node().resumeNode();

    loop.runUntil(secondPass::isDone, Duration.ofMinutes(10));
    assertThat(files).noneMatch(this::hasObject);
  }
}
