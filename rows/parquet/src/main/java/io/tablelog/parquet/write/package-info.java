/** The writer of data files. */
@NullMarked
package io.tablelog.parquet.write;

import org.jspecify.annotations.NullMarked;
