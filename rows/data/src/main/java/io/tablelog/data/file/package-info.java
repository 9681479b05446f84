/** Reads and writes a table's data files. */
@NullMarked
package io.tablelog.data.file;

import org.jspecify.annotations.NullMarked;
