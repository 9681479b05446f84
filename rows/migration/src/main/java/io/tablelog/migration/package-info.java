/** Moves a Delta or Iceberg table in without copying its data files. */
@NullMarked
package io.tablelog.migration;

import org.jspecify.annotations.NullMarked;
