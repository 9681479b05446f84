package io.tablelog.testing;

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
   * Passes only if {@code check} throws an {@link AssertionError}. Any other exception means that
   * the test is broken, and is thrown again. Keep the test's setup outside of {@code check}.
   */
  public static void expectFailure(String bugName, Check check) throws Exception {
    try {
      check.runCheck();
    } catch (AssertionError expected) {
      System.out.println("Expected failure of the known bug " + bugName);
      return;
    }
    throw new AssertionError(
        "The known bug "
            + bugName
            + " did not show. If it is fixed, make this an ordinary test, and remove the bug from the README");
  }
}
