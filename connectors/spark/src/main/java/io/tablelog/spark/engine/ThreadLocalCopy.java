package io.tablelog.spark.engine;

import io.tablelog.planner.engine.SerializableSupplier;
import java.io.Serializable;

/**
 * Gives each thread an object that is built from its own deep copy of a factory. Many of Spark's
 * expressions have mutable state, and rely on each task to deserialize them.
 */
final class ThreadLocalCopy<T> implements Serializable {
  private static final long serialVersionUID = 1;

  private final byte[] serializedFactory;

  @SuppressWarnings("ThreadLocalUsage") // The values belong to one statement.
  private final transient ThreadLocal<T> copies = ThreadLocal.withInitial(this::createCopy);

  private ThreadLocalCopy(byte[] serializedFactory) {
    this.serializedFactory = serializedFactory;
  }

  static <T> ThreadLocalCopy<T> of(SerializableSupplier<T> factory) {
    return new ThreadLocalCopy<>(JavaSerialization.encodeObject(factory));
  }

  T getCopy() {
    return copies.get();
  }

  private T createCopy() {
    return JavaSerialization.<SerializableSupplier<T>>decodeObject(serializedFactory).get();
  }

  private Object readResolve() {
    return new ThreadLocalCopy<T>(serializedFactory);
  }
}
