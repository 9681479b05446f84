/**
 * The source. Its position and its unfinished splits are checkpointed together, so each row is
 * emitted exactly once.
 */
@NullMarked
package io.tablelog.flink.source;

import org.jspecify.annotations.NullMarked;
