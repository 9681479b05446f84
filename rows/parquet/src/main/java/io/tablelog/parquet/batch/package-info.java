/** Rows in memory, column by column. */
@NullMarked
package io.tablelog.parquet.batch;

import org.jspecify.annotations.NullMarked;
