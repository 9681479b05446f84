package io.tablelog.client;

import com.google.common.collect.ImmutableList;
import io.tablelog.client.internal.Internal;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.Refusal;
import java.util.List;

/**
 * Something that the transaction read or removes changed after its read version. Call {@link
 * Transaction#advanceReadVersion} and redo what changed, or begin a new transaction. Any write also
 * conflicts with a definition that its {@link DefinitionCheck} rejects.
 */
public final class CommitConflictException extends CommitRefusedException {
  private static final long serialVersionUID = 1;

  private final long conflictingVersion;
  private final ImmutableList<DataFile> conflictingFiles;
  private final boolean hasUnreadPredecessor;

  @Internal
  public CommitConflictException(Refusal refusal) {
    super(refusal.getMessage());
    this.conflictingVersion = refusal.getVersion();
    this.conflictingFiles = ImmutableList.copyOf(FileList.fromBytes(refusal.getFiles()));
    this.hasUnreadPredecessor = refusal.getReason() == Refusal.Reason.PREDECESSOR_UNREAD;
  }

  /** Creates the exception of a job that gives up after a conflict. */
  public CommitConflictException(
      String message, long conflictingVersion, List<DataFile> conflictingFiles) {
    super(message);
    this.conflictingVersion = conflictingVersion;
    this.conflictingFiles = ImmutableList.copyOf(conflictingFiles);
    this.hasUnreadPredecessor = false;
  }

  /** Returns the version that caused the conflict, or 0 if only the files are known. */
  public long getConflictingVersion() {
    return conflictingVersion;
  }

  /** Returns some of the files that caused the conflict. Each names its partition. */
  public List<DataFile> getConflictingFiles() {
    return conflictingFiles;
  }

  boolean hasUnreadPredecessor() {
    return hasUnreadPredecessor;
  }

  @Internal
  public static CommitConflictException reportRename(String name) {
    return new CommitConflictException(
        Refusal.newBuilder().setMessage("A concurrent rename has moved the name " + name).build());
  }
}
