package io.tablelog.cli.doctor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one check.
 *
 * @param fix what the user should change; null if the check passed
 */
record Finding(String name, Status status, String detail, @Nullable String fix) {
  enum Status {
    PASS,
    WARN,
    FAIL
  }

  static Finding createPass(String name, String detail) {
    return new Finding(name, Status.PASS, detail, null);
  }

  static Finding createWarning(String name, String detail, String fix) {
    return new Finding(name, Status.WARN, detail, fix);
  }

  static Finding createFailure(String name, String detail, String fix) {
    return new Finding(name, Status.FAIL, detail, fix);
  }

  List<String> formatLines() {
    String summary = "%s  %s: %s".formatted(status, name, detail);
    return fix == null ? List.of(summary) : List.of(summary, "      Fix: " + fix);
  }
}
