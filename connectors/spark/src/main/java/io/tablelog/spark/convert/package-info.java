/** Conversions between Spark's types, values and predicates and Tablelog's. */
@NullMarked
package io.tablelog.spark.convert;

import org.jspecify.annotations.NullMarked;
