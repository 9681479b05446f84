/** Keeps a table's export current, and derives the snapshot of each load from it. */
@NullMarked
package io.tablelog.iceberg.export;

import org.jspecify.annotations.NullMarked;
