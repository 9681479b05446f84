/** The jobs that run in Spark, on each table format. */
@NullMarked
package io.tablelog.enginebench.spark;

import org.jspecify.annotations.NullMarked;
