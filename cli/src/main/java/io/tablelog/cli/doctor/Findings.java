package io.tablelog.cli.doctor;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Collects the results of checks in the order in which they ran. */
final class Findings {
  /** A check that waits for storage requests. */
  interface Check {
    Finding runCheck(String name) throws IOException;
  }

  private final List<Finding> findings = new ArrayList<>();

  /**
   * Runs {@code check}, and returns whether it passed. A storage error gives {@code errorStatus}
   * and {@code errorFix}.
   */
  @CanIgnoreReturnValue
  boolean runCheck(String name, Check check, Finding.Status errorStatus, String errorFix)
      throws IOException {
    Finding finding;
    try {
      finding = check.runCheck(name);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof StorageException failure)) {
        throw e;
      }
      finding =
          new Finding(
              name,
              errorStatus,
              String.valueOf(failure.getMessage()),
              failure.isRetryable()
                  ? "Run the command again. If the error stays, check the endpoint, HTTPS_PROXY and AWS_CA_BUNDLE."
                  : errorFix);
    }
    addFinding(finding);
    return finding.status() == Finding.Status.PASS;
  }

  void addFinding(Finding finding) {
    findings.add(finding);
  }

  List<Finding> listFindings() {
    return List.copyOf(findings);
  }
}
