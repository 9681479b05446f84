/** The open-loop load generator. */
@NullMarked
package io.tablelog.bench.load;

import org.jspecify.annotations.NullMarked;
