/** Batch writes, row-level operations and the streaming sink. */
@NullMarked
package io.tablelog.spark.write;

import org.jspecify.annotations.NullMarked;
