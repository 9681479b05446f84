/** Follows the log, and keeps the newest state of one table. */
@NullMarked
package io.tablelog.core.head;

import org.jspecify.annotations.NullMarked;
