/** The HTTP listener, on which other packages mount endpoints. */
@NullMarked
package io.tablelog.server.http;

import org.jspecify.annotations.NullMarked;
