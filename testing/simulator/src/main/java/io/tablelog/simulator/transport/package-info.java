/** The binary request protocol between storage nodes. */
@NullMarked
package io.tablelog.simulator.transport;

import org.jspecify.annotations.NullMarked;
