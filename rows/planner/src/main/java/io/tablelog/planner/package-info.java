/** Runs a merge, update or delete in rounds, until it commits beside concurrent writers. */
@NullMarked
package io.tablelog.planner;

import org.jspecify.annotations.NullMarked;
