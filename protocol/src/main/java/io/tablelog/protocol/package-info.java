/** The gRPC form of the table service. */
@NullMarked
package io.tablelog.protocol;

import org.jspecify.annotations.NullMarked;
