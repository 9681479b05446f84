/** Latency profiles and the faults that a node injects into S3 requests. */
@NullMarked
package io.tablelog.simulator.fault;

import org.jspecify.annotations.NullMarked;
