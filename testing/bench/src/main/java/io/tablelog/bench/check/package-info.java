/** Checks a recorded history against the promises, using no product code. */
@NullMarked
package io.tablelog.bench.check;

import org.jspecify.annotations.NullMarked;
