/** The subcommands that change names, namespaces and views. */
@NullMarked
package io.tablelog.cli.catalog;

import org.jspecify.annotations.NullMarked;
