/**
 * The settings, messages and checkpointed state that the sink's operators share. Their serializers
 * read the state of every release.
 */
@NullMarked
package io.tablelog.flink.sink;

import org.jspecify.annotations.NullMarked;
