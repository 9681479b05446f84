package io.tablelog.bench.load;

import io.tablelog.bench.workload.Fault;
import io.tablelog.storage.ObjectStore;
import java.util.List;

/** The nodes and the object store under a run. Methods block. */
public interface Infrastructure {
  /** Returns the warehouse. */
  ObjectStore getStore();

  /** Creates empty objects with the given warehouse keys. */
  void createEmptyObjects(List<String> keys);

  /** Applies a node or storage fault, and returns when it has ended. */
  void applyFault(Fault fault) throws InterruptedException;
}
