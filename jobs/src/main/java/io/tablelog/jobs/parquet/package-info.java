/** Parquet footers: their columns, types and statistics. */
@NullMarked
package io.tablelog.jobs.parquet;

import org.jspecify.annotations.NullMarked;
