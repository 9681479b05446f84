package io.tablelog.promisecheck.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The complete record of a run, with the calls in the order of their start. */
public record History(List<Call> calls, RunSummary summary) {
  static final ObjectMapper JSON =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.ALL, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .setVisibility(PropertyAccessor.CREATOR, Visibility.ANY);
  static final String CALL_FILE_SUFFIX = ".jsonl";
  private static final String SUMMARY_FILE_NAME = "summary.json";

  public static void writeSummary(Path directory, RunSummary summary) throws IOException {
    JSON.writeValue(directory.resolve(SUMMARY_FILE_NAME).toFile(), summary);
  }

  /** Reads the summary and the files that each {@link Recorder} wrote in {@code directory}. */
  public static History readDirectory(Path directory) throws IOException {
    List<Call> calls = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + CALL_FILE_SUFFIX)) {
      for (Path file : files) {
        String text = Files.readString(file);
        // SIGKILL can truncate the last line. A truncated request was never sent.
        String completeLines = text.substring(0, text.lastIndexOf('\n') + 1);
        Map<Long, Call> callsById = new HashMap<>();
        for (String line : completeLines.lines().toList()) {
          Call call = JSON.readValue(line, Call.class);
          callsById.put(call.id(), call);
        }
        calls.addAll(callsById.values());
      }
    }
    calls.sort(Comparator.comparingLong(Call::startNanos));
    return new History(
        calls, JSON.readValue(directory.resolve(SUMMARY_FILE_NAME).toFile(), RunSummary.class));
  }
}
