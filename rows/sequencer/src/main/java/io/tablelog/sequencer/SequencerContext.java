package io.tablelog.sequencer;

import io.tablelog.client.Table;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;

/** What the groups of one sequencer share. */
record SequencerContext(
    Table table, FileStores fileStores, WriterOptions writerOptions, KeyIndex index) {}
