/** Immutable, checksummed metadata objects and their cache. */
@NullMarked
package io.tablelog.core.part;

import org.jspecify.annotations.NullMarked;
