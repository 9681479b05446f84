package io.tablelog.iceberg.plan;

/** A valid plan request that this catalog cannot answer. */
public final class UnsupportedPlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedPlanException(String message) {
    super(message);
  }
}
