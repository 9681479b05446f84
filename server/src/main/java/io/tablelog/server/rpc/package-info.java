/** The gRPC listener. */
@NullMarked
package io.tablelog.server.rpc;

import org.jspecify.annotations.NullMarked;
