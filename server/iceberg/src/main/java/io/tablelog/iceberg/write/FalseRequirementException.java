package io.tablelog.iceberg.write;

import org.apache.iceberg.exceptions.CommitFailedException;

/** The table does not meet a requirement of a commit. Like any refusal, this is final. */
public final class FalseRequirementException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  FalseRequirementException(CommitFailedException cause) {
    super(cause.getMessage(), cause);
  }
}
