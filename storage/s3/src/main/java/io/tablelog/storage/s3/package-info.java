/** The S3 object store client, and the factory that opens a store from a warehouse location. */
@NullMarked
package io.tablelog.storage.s3;

import org.jspecify.annotations.NullMarked;
