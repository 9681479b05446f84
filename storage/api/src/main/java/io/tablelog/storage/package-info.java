/** The asynchronous object store interface, with in-memory and local directory implementations. */
@NullMarked
package io.tablelog.storage;

import org.jspecify.annotations.NullMarked;
