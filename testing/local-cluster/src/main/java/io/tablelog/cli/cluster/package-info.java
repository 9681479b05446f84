/** A cluster of storage node and table server processes on this machine, and its commands. */
@NullMarked
package io.tablelog.cli.cluster;

import org.jspecify.annotations.NullMarked;
