/** Data file descriptions and their compact, ordered encoding. */
@NullMarked
package io.tablelog.core.file;

import org.jspecify.annotations.NullMarked;
