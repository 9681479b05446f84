package io.tablelog.iceberg.export;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.deletes.SharedDeleteWriter;
import io.tablelog.iceberg.deletes.VectorConverter;

/** What the exports of all tables on the server at {@code serverAddress} share. */
public record ExportResources(
    String serverAddress,
    EnginePool pool,
    ExportCommitter committer,
    Scheduler scheduler,
    ExportThreads threads,
    VectorConverter vectors,
    SharedDeleteWriter sharedDeletes,
    MisreadFileSearch misreadFiles) {

  /** Returns whether this server or a direct writer, which exports nothing, committed last. */
  public boolean isPreferredPublisher(TableState head) {
    String writerAddress = head.position().writerAddress();
    return writerAddress.isEmpty() || writerAddress.equals(serverAddress);
  }
}
