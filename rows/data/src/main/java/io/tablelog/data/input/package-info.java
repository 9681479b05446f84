/** Parses text files and checks Java rows, without DuckDB. The result is a stream of typed rows. */
@NullMarked
package io.tablelog.data.input;

import org.jspecify.annotations.NullMarked;
