/** Options, output and error handling that all subcommands share. */
@NullMarked
package io.tablelog.cli.framework;

import org.jspecify.annotations.NullMarked;
