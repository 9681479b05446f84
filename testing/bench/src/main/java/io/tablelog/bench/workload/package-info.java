/** The workload file format. */
@NullMarked
package io.tablelog.bench.workload;

import org.jspecify.annotations.NullMarked;
