/** Admits or refuses each request, whichever listener it came from. */
@NullMarked
package io.tablelog.server.request;

import org.jspecify.annotations.NullMarked;
