/** The processes that run the jobs. */
@NullMarked
package io.tablelog.enginebench.worker;

import org.jspecify.annotations.NullMarked;
