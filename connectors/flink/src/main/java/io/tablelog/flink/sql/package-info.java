/**
 * The catalog, scans, types and filters of Flink SQL. A pushed filter selects at least the rows
 * that its SQL expression accepts.
 */
@NullMarked
package io.tablelog.flink.sql;

import org.jspecify.annotations.NullMarked;
