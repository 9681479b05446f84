/** Writes the checkpoints of streaming queries to S3 with conditional requests. */
@NullMarked
package io.tablelog.spark.checkpoint;

import org.jspecify.annotations.NullMarked;
