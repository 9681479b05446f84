/**
 * The operators and exchanges before the writers, and the checks of a job's graph at submission. A
 * change to the operators or their chaining changes the generated operator ids in savepoints.
 */
@NullMarked
package io.tablelog.flink.sink.graph;

import org.jspecify.annotations.NullMarked;
