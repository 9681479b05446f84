/** Decides which requests a server holds in memory, and how many each client may send. */
@NullMarked
package io.tablelog.core.admission;

import org.jspecify.annotations.NullMarked;
