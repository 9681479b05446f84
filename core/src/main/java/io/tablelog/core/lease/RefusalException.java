package io.tablelog.core.lease;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;

/** The log refused a record. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  public RefusalException(Refusal refusal) {
    super(refusal.getMessage());
    this.refusal = refusal;
  }

  /** Returns the acceptance in a final {@code response}, or throws its refusal. */
  public static Accepted requireAccepted(CommitResponse response) {
    if (response.hasRefusal()) {
      throw new RefusalException(response.getRefusal());
    }
    checkState(response.hasAccepted(), "The commit response is not final: %s", response);
    return response.getAccepted();
  }

  public Refusal getRefusal() {
    return refusal;
  }
}
