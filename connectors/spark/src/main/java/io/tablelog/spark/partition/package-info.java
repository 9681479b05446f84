/** Partition transforms in Spark's terms. */
@NullMarked
package io.tablelog.spark.partition;

import org.jspecify.annotations.NullMarked;
