/** Drives Tablelog through its public API. */
@NullMarked
package io.tablelog.bench.tablelog;

import org.jspecify.annotations.NullMarked;
