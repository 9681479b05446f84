package io.tablelog.server.iceberg;

/**
 * A table was requested by a former name. The status is not 404, after which Iceberg's Kafka
 * Connect sink would skip its commit and still commit its offsets.
 */
final class RenamedTableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RenamedTableException(String message) {
    super(message);
  }
}
