/** Reads input files and Java rows, and converts them to a table's types without loss. */
@NullMarked
package io.tablelog.data.input;

import org.jspecify.annotations.NullMarked;
