/** Runs the main job on real rows, through Spark, Flink, Java and Iceberg readers. */
@NullMarked
package io.tablelog.enginebench;

import org.jspecify.annotations.NullMarked;
