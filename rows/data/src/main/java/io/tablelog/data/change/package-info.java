/** Runs merges, updates and deletes in this process, as an engine of the planner. */
@NullMarked
package io.tablelog.data.change;

import org.jspecify.annotations.NullMarked;
