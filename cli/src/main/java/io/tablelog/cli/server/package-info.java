/** The command that runs a table server. */
@NullMarked
package io.tablelog.cli.server;

import org.jspecify.annotations.NullMarked;
