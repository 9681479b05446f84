/** Streaming HTTP/1.1 exchanges on Netty, with flow control in both directions. */
@NullMarked
package io.tablelog.simulator.http;

import org.jspecify.annotations.NullMarked;
