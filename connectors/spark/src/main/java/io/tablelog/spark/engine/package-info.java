/** Spark's side of the row-change planner: it runs tasks and evaluates expressions. */
@NullMarked
package io.tablelog.spark.engine;

import org.jspecify.annotations.NullMarked;
