package io.tablelog.testing;

import java.util.regex.Pattern;

/**
 * Marks the assertions that an open bug fails. The README lists each such bug under its name, and
 * docs/reference/iceberg.md lists the defects of other readers.
 */
public final class KnownBugs {
  /** Assertions of the right outcome. */
  public interface Check {
    void runCheck() throws Exception;
  }

  private KnownBugs() {}

  /**
   * Passes only if {@code check} throws an {@link AssertionError} whose message contains a match of
   * the regular expression {@code symptom}, after each run of white space has become one space. Any
   * other exception means that the test is broken, and is thrown again. Keep the test's setup
   * outside of {@code check}.
   */
  public static void expectFailure(String bugName, String symptom, Check check) throws Exception {
    try {
      check.runCheck();
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
      if (!Pattern.compile(symptom).matcher(message).find()) {
        throw new AssertionError(
            "The failure does not match symptom=" + symptom + " of the known bug " + bugName,
            failure);
      }
      System.out.println("Expected failure of the known bug " + bugName + ": " + message);
      return;
    }
    throw new AssertionError(
        "The known bug "
            + bugName
            + " did not show. If it is fixed, make this an ordinary test, and remove the bug from the README");
  }
}
