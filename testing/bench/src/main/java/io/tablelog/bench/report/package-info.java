/** Latency summaries and the benchmark report. */
@NullMarked
package io.tablelog.bench.report;

import org.jspecify.annotations.NullMarked;
