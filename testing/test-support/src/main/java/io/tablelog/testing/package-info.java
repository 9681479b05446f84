/** Fixtures that the tests of several modules share. They run in a module's directory. */
@NullMarked
package io.tablelog.testing;

import org.jspecify.annotations.NullMarked;
