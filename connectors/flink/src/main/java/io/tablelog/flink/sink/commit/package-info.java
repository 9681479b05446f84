/**
 * The sink's aggregator and committer. Each checkpoint with rows becomes one batch, whose batch id
 * makes a repeated commit idempotent.
 */
@NullMarked
package io.tablelog.flink.sink.commit;

import org.jspecify.annotations.NullMarked;
