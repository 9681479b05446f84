package io.tablelog.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A blocking operation that may access the file system. */
@FunctionalInterface
interface IoOperation<T extends @Nullable Object> {
  T run() throws IOException;
}
