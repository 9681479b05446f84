/** Compares a table with a serial execution of its history. */
@NullMarked
package io.tablelog.enginebench.check;

import org.jspecify.annotations.NullMarked;
