/** Derives pruning predicates from SQL that DuckDB's parser has read. */
@NullMarked
package io.tablelog.data.sql;

import org.jspecify.annotations.NullMarked;
