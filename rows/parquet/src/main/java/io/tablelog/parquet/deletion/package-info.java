/** Deletion vectors in the Puffin encoding of Iceberg format 3. */
@NullMarked
package io.tablelog.parquet.deletion;

import org.jspecify.annotations.NullMarked;
