package io.tablelog.storage;

import java.io.IOException;

/** A blocking operation that may access the file system. */
@FunctionalInterface
interface IoOperation<T> {
  T runOperation() throws IOException;
}
