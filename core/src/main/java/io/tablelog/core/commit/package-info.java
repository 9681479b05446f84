/** The commit loop, and the checks that decide each request. */
@NullMarked
package io.tablelog.core.commit;

import org.jspecify.annotations.NullMarked;
