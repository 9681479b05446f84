/** Reads and creates the numbered log objects. */
@NullMarked
package io.tablelog.core.log;

import org.jspecify.annotations.NullMarked;
