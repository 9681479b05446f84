package io.tablelog.core.state;

/** The text of a table's id. */
public final class TableIds {
  private TableIds() {}

  /**
   * Returns the id of {@code incarnation}.
   *
   * @param firstAttemptId the attempt id of the first log object
   * @param promotionId empty unless the table was promoted
   */
  public static String formatId(String firstAttemptId, String promotionId, long incarnation) {
    return (promotionId.isEmpty() ? firstAttemptId : promotionId) + "-" + incarnation;
  }
}
