/** The clients that plan and query the table while it changes. */
@NullMarked
package io.tablelog.enginebench.dashboard;

import org.jspecify.annotations.NullMarked;
