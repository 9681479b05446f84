/** Time, randomness, scheduling and storage retries, which the core receives from outside. */
@NullMarked
package io.tablelog.core.runtime;

import org.jspecify.annotations.NullMarked;
