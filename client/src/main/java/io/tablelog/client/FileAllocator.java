package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.Upload;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * Names the data files of one commit. It is thread-safe, does no I/O, and may be serialized and
 * sent to other processes. All of its files that are ever committed must be in the same commit;
 * cleanup deletes the others after the lease closes.
 */
public final class FileAllocator implements Serializable {
  private static final long serialVersionUID = 1;

  private static final int TAG_DIGIT_COUNT = 6;

  private final Upload upload;

  /** Ends each name, so that a commit recognizes this allocator's paths without I/O. */
  private final String tag;

  private final transient @Nullable Scheduler scheduler;

  @Internal
  public FileAllocator(Upload upload, Scheduler scheduler) {
    this.upload = upload;
    this.tag = scheduler.createUniqueId().substring(0, TAG_DIGIT_COUNT);
    this.scheduler = scheduler;
  }

  /**
   * Returns a new path, which is a key in {@link Table#getObjectStore}. Use a new path for each
   * attempt to write a file.
   */
  public String allocatePath() {
    return upload.createDataKey(createName());
  }

  /** Like {@link #allocatePath}, for a Puffin object with the deletion vectors of any files. */
  public String allocateVectorPath() {
    return upload.createDataKey(createName(), DeletionVector.PATH_SUFFIX);
  }

  /** Returns the lease that protects the files. */
  public long getLeaseId() {
    return upload.leaseId();
  }

  @Internal
  public boolean hasAllocated(String path) {
    return path.startsWith(upload.createDataKey("", "")) && path.contains(tag + ".");
  }

  private String createName() {
    return (scheduler == null ? SystemScheduler.getInstance() : scheduler).createUniqueId() + tag;
  }
}
