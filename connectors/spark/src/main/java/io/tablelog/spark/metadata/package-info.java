/**
 * The read-only tables {@code T.history}, {@code T.files} and {@code T.partitions}. Each describes
 * one version of {@code T}, and the driver computes its rows without reading a data file.
 */
@NullMarked
package io.tablelog.spark.metadata;

import org.jspecify.annotations.NullMarked;
