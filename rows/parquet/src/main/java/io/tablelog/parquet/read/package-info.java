/** The reader of data files. */
@NullMarked
package io.tablelog.parquet.read;

import org.jspecify.annotations.NullMarked;
