/**
 * The row-level change feed, which is computed from the log, deletion vectors and row ids. The rows
 * of a version, without the next commit's deletes and preimages and with its other rows, are
 * exactly the next version. How splits are grouped changes only the requests, never the rows or
 * their order.
 */
@NullMarked
package io.tablelog.jobs.feed;

import org.jspecify.annotations.NullMarked;
