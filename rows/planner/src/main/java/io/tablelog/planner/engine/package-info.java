/** What a query engine supplies to the planner: task execution and expression evaluation. */
@NullMarked
package io.tablelog.planner.engine;

import org.jspecify.annotations.NullMarked;
