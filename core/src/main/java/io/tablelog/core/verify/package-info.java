/** The public result of verifying a table. */
@NullMarked
package io.tablelog.core.verify;

import org.jspecify.annotations.NullMarked;
