/** The exactly-once Flink sink. */
@NullMarked
package io.tablelog.flink;

import org.jspecify.annotations.NullMarked;
