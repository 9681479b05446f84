package io.tablelog.differential.run;

import static java.util.stream.Collectors.joining;

import io.tablelog.spark.session.DriverResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;

/** Runs one program, and shortens it if it finds a mismatch. */
public final class ProgramRunner {
  private static final boolean SHRINKS = !Boolean.getBoolean("differential.skipShrinking");

  private final Path directory;
  private final boolean loadsDelta;

  /** With {@code loadsDelta}, Tablelog's session also has Delta's extension. */
  public ProgramRunner(Path directory, boolean loadsDelta) {
    this.directory = directory;
    this.loadsDelta = loadsDelta;
  }

  /**
   * Adds the outcome of each step to {@code statistics}.
   *
   * @throws AssertionError with the steps that reproduce the first mismatch
   */
  public void runProgram(Program program, Statistics statistics) throws IOException {
    Comparison comparison = createComparison(statistics);
    List<Step> executedSteps = new ArrayList<>();
    try {
      List<Step> steps = program.generateSteps(comparison.getTables());
      while (!steps.isEmpty()) {
        for (Step step : steps) {
          executedSteps.add(step);
          if (!comparison.runStep(step)) {
            return;
          }
        }
        steps = program.generateSteps(comparison.getTables());
      }
    } catch (Mismatch mismatch) {
      throw shrinkFailure(executedSteps, mismatch);
    }
  }

  /** Removes ever shorter ranges of steps, as long as the last step fails in the same way. */
  private AssertionError shrinkFailure(List<Step> steps, Mismatch mismatch) throws IOException {
    for (int length = steps.size() / 2; SHRINKS && length > 0; length /= 2) {
      for (int end = steps.size() - 1; end >= length; end -= length) {
        List<Step> candidate = new ArrayList<>(steps);
        candidate.subList(end - length, end).clear();
        Optional<Mismatch> replayed = replaySteps(candidate);
        if (replayed.isPresent() && replayed.get().getSummary().equals(mismatch.getSummary())) {
          steps = candidate;
          mismatch = replayed.get();
        }
      }
    }
    return new AssertionError(
        "%s\nProgram, %s Delta's extension:\n%s\n"
            .formatted(
                mismatch.getMessage(),
                loadsDelta ? "with" : "without",
                steps.stream().map(Step::formatCode).collect(joining("\n"))),
        mismatch.getCause());
  }

  private Optional<Mismatch> replaySteps(List<Step> steps) throws IOException {
    Comparison comparison = createComparison(new Statistics());
    try {
      for (Step step : steps) {
        if (!comparison.runStep(step)) {
          break;
        }
      }
      return Optional.empty();
    } catch (Mismatch mismatch) {
      return Optional.of(mismatch);
    }
  }

  /** Closes the warehouses of all programs, none of which may still be running. */
  public static void closeWarehouses() {
    SparkSession.setActiveSession(Sessions.PLAIN);
    DriverResources.getCurrent().closeWarehouses();
  }

  private Comparison createComparison(Statistics statistics) throws IOException {
    return new Comparison(Files.createTempDirectory(directory, "program"), loadsDelta, statistics);
  }
}
