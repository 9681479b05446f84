/** Reads a Delta table with Delta Kernel, and fences it. */
@NullMarked
package io.tablelog.migration.delta;

import org.jspecify.annotations.NullMarked;
