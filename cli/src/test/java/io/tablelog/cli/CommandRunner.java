package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.cli.framework.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs command lines in this process with fixed environment variables. */
record CommandRunner(Map<String, String> environment) {
  record Result(int exitCode, String output, String errorOutput) {}

  Result runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode = Main.runCommandLine(List.of(arguments), environment, output, errorOutput);
    return new Result(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns the stdout of a command that must succeed. */
  @CanIgnoreReturnValue
  String runText(String... arguments) {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isZero();
    return result.output();
  }

  /** Returns the single JSON value of a command that must succeed. */
  @CanIgnoreReturnValue
  JsonNode runJson(String... arguments) {
    List<String> jsonArguments = new ArrayList<>(List.of(arguments));
    jsonArguments.add("--json");
    return parseJson(runText(jsonArguments.toArray(String[]::new)));
  }

  /** Returns the stderr of a command that must fail without a stack trace. */
  @CanIgnoreReturnValue
  String runFailure(int expectedExitCode, String... arguments) {
    Result result = runCommand(arguments);
    assertThat(result.exitCode())
        .as("%s: %s", List.of(arguments), result)
        .isEqualTo(expectedExitCode);
    assertThat(result.errorOutput())
        .contains("error: ")
        .doesNotContain("at io.tablelog", "Exception");
    return result.errorOutput();
  }

  static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
