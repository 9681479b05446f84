/** A sequencer's process, and the way of a batch from a server to it. */
@NullMarked
package io.tablelog.server.sequencing;

import org.jspecify.annotations.NullMarked;
