/** The syntax of durations and sizes in table properties and command options. */
@NullMarked
package io.tablelog.core.unit;

import org.jspecify.annotations.NullMarked;
