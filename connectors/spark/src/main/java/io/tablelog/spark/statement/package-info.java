/** Turns Spark's MERGE, UPDATE and DELETE into jobs of the row-change planner. */
@NullMarked
package io.tablelog.spark.statement;

import org.jspecify.annotations.NullMarked;
