package io.tablelog.sequencer.pipeline;

import io.tablelog.client.internal.commit.SequencedWrite;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * What an {@link Operation} commits at its position.
 *
 * @param uploads completes when the store has all objects of {@code edits}
 * @param storedIdPositions by the path of a new file, its rows that store their own row id. The ids
 *     that the commit assigns to those positions become {@link ReservedRowIds}.
 */
public record Attempt(
    SequencedWrite.Content content,
    Edits edits,
    CompletableFuture<Void> uploads,
    Map<String, RoaringBitmap> storedIdPositions) {}
