/** The table, its generated rows, and the jobs that change them. */
@NullMarked
package io.tablelog.enginebench.workload;

import org.jspecify.annotations.NullMarked;
