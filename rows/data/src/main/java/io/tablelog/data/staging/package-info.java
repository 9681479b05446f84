/** Presents input rows to DuckDB as a query with the columns and types of a table. */
@NullMarked
package io.tablelog.data.staging;

import org.jspecify.annotations.NullMarked;
