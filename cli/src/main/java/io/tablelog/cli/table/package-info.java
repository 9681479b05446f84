/** The subcommands that read and change tables. */
@NullMarked
package io.tablelog.cli.table;

import org.jspecify.annotations.NullMarked;
