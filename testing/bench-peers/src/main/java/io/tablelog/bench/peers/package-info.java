/** Benchmark drivers for Apache Iceberg and Delta Kernel. */
@NullMarked
package io.tablelog.bench.peers;

import org.jspecify.annotations.NullMarked;
