/** The package that Spark derives from the format name {@code tablelog}. */
@NullMarked
package tablelog;

import org.jspecify.annotations.NullMarked;
