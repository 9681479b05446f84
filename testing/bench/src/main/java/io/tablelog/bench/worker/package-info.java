/**
 * Spreads the clients of a run over several processes. A coordinator sends each worker the workload
 * and its share of the clients, and merges what the workers recorded.
 */
@NullMarked
package io.tablelog.bench.worker;

import org.jspecify.annotations.NullMarked;
