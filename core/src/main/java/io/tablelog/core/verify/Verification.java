package io.tablelog.core.verify;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of checking a table's stored objects.
 *
 * @param version the head that was checked
 * @param logObjectCount the number of log objects replayed
 * @param fileCount the number of data files in retained versions
 * @param problems a description of each fault found, at most 100
 */
public record Verification(
    long version, long logObjectCount, long fileCount, List<String> problems) {
  public Verification {
    problems = List.copyOf(problems);
  }

  public boolean isValid() {
    return problems.isEmpty();
  }

  /** Returns this result with one more problem. */
  public Verification withProblem(String problem) {
    return new Verification(
        version,
        logObjectCount,
        fileCount,
        Stream.concat(problems.stream(), Stream.of(problem)).toList());
  }
}
