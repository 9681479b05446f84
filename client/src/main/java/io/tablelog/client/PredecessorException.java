package io.tablelog.client;

import io.tablelog.client.internal.Internal;

/**
 * The writer's highest committed batch is not the {@link PreviousBatch} that the batch names, or
 * has a higher number than a change batch.
 */
public final class PredecessorException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  private final boolean isMissing;

  @Internal
  public PredecessorException(String message, boolean isMissing) {
    super(message);
    this.isMissing = isMissing;
  }

  /**
   * Returns whether the writer has not reached the predecessor's number. If it does later, another
   * request can commit the batch. Otherwise no request with this predecessor ever can.
   */
  public boolean isMissing() {
    return isMissing;
  }
}
