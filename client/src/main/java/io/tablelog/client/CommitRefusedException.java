package io.tablelog.client;

/** The commit did not happen, and no copy of its request can ever land. */
public abstract sealed class CommitRefusedException extends TablelogException
    permits BatchReusedException,
        CommitConflictException,
        FilesAlreadyAddedException,
        GroupRefusedException,
        LeaseClosedException,
        PredecessorException,
        TableDroppedException,
        TableExistsException,
        VersionExpiredException {
  private static final long serialVersionUID = 1;

  CommitRefusedException(String message) {
    super(message, null);
  }
}
