/** Access to the objects that hold data files. */
@NullMarked
package io.tablelog.parquet.store;

import org.jspecify.annotations.NullMarked;
