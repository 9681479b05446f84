/**
 * The Kafka Connect sink. Each topic partition is a writer whose offsets are stored in the table.
 */
@NullMarked
package io.tablelog.kafka;

import org.jspecify.annotations.NullMarked;
