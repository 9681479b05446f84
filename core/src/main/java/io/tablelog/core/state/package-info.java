/** The table state as a pure function of the log. */
@NullMarked
package io.tablelog.core.state;

import org.jspecify.annotations.NullMarked;
