/** Writes checkpoints, and loads the state from a checkpoint and the log tail. */
@NullMarked
package io.tablelog.core.checkpoint;

import org.jspecify.annotations.NullMarked;
