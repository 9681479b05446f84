/** The subcommands that read or change rows. */
@NullMarked
package io.tablelog.cli.rows;

import org.jspecify.annotations.NullMarked;
