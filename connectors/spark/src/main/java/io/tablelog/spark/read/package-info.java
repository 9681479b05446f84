/** Batch scans and the streaming source. */
@NullMarked
package io.tablelog.spark.read;

import org.jspecify.annotations.NullMarked;
