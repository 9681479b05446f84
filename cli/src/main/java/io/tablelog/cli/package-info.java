/** The entry point of the tablelog command. */
@NullMarked
package io.tablelog.cli;

import org.jspecify.annotations.NullMarked;
