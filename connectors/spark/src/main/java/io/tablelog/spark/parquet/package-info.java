/** The adapter to Spark's internal Parquet reader and writer. */
@NullMarked
package io.tablelog.spark.parquet;

import org.jspecify.annotations.NullMarked;
