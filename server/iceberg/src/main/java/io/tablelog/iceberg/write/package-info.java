/** Appends from stock Iceberg clients. */
@NullMarked
package io.tablelog.iceberg.write;

import org.jspecify.annotations.NullMarked;
