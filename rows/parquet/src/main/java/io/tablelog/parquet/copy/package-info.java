/** The copier, which combines, filters and sorts data files. */
@NullMarked
package io.tablelog.parquet.copy;

import org.jspecify.annotations.NullMarked;
