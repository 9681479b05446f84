/** The planner's copy of a merge's source, and the lookup of its rows by key. */
@NullMarked
package io.tablelog.planner.source;

import org.jspecify.annotations.NullMarked;
