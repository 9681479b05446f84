/** Append, merge, delete, overwrite and compaction on DuckDB. */
@NullMarked
package io.tablelog.data.job;

import org.jspecify.annotations.NullMarked;
