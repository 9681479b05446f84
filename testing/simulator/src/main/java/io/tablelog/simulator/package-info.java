/** A replicated, S3-compatible object store with injected latency and faults. */
@NullMarked
package io.tablelog.simulator;

import org.jspecify.annotations.NullMarked;
