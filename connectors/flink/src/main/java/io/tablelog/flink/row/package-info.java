/**
 * Conversion of Flink's rows to a table's columns. A value is stored unchanged, or refused before
 * any part of its row is written.
 */
@NullMarked
package io.tablelog.flink.row;

import org.jspecify.annotations.NullMarked;
