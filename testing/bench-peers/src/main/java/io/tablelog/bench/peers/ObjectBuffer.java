package io.tablelog.bench.peers;

import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Collects an object's bytes, and writes the object when it is first closed. */
final class ObjectBuffer extends ByteArrayOutputStream {
  private final BlockingStore store;
  private final String location;
  private boolean isClosed;

  ObjectBuffer(BlockingStore store, String location) {
    this.store = store;
    this.location = location;
  }

  @Override
  public void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      store.writeObject(location, toByteArray());
    }
  }
}
