/** Parquet footers and pages, and the rules under which every engine reads a file alike. */
@NullMarked
package io.tablelog.parquet.format;

import org.jspecify.annotations.NullMarked;
