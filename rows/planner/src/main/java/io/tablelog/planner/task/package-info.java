/** The work of one round, which runs on executors or in the driver. */
@NullMarked
package io.tablelog.planner.task;

import org.jspecify.annotations.NullMarked;
