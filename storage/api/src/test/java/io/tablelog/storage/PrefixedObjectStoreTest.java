package io.tablelog.storage;

import java.time.InstantSource;

class PrefixedObjectStoreTest extends ObjectStoreContract {
  @Override
  protected ObjectStore createStore() {
    ObjectStore parent = new MemoryObjectStore(InstantSource.system());
    parent.putObject("tables/t2/sibling", new byte[1]).join();
    return new PrefixedObjectStore(parent, "tables/t");
  }
}
