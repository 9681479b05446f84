/** Adding existing Hive-partitioned Parquet files to a table in place. */
@NullMarked
package io.tablelog.jobs.importing;

import org.jspecify.annotations.NullMarked;
