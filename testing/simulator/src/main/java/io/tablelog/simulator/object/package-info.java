/** Buckets, objects, listings and multipart uploads on top of the replicated registers. */
@NullMarked
package io.tablelog.simulator.object;

import org.jspecify.annotations.NullMarked;
