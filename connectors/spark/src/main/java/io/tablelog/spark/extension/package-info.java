/** The rules that the connector adds to every Spark session. */
@NullMarked
package io.tablelog.spark.extension;

import org.jspecify.annotations.NullMarked;
