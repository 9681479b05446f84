/** What all jobs share: progress reports and access to data files. */
@NullMarked
package io.tablelog.jobs;

import org.jspecify.annotations.NullMarked;
