package io.tablelog.core.runtime;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/** Values that are computed on their first use. */
public final class LazyValues {
  private LazyValues() {}

  /** Returns a thread-safe supplier that keeps the first result of {@code computation}. */
  // In Guava's Android build, which gRPC brings into users' projects, the two Supplier types are
  // unrelated, so neither can be passed as the other.
  @SuppressWarnings("UnnecessaryMethodReference")
  public static <T> Supplier<T> memoizeResult(Supplier<T> computation) {
    return Suppliers.memoize(computation::get)::get;
  }
}
