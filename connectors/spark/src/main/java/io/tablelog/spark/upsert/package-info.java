/** Turns the rows of a query into changes by primary key. */
@NullMarked
package io.tablelog.spark.upsert;

import org.jspecify.annotations.NullMarked;
