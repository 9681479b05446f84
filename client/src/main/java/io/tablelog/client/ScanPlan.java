package io.tablelog.client;

import io.tablelog.core.file.DataFile;
import java.util.List;

/** The files of {@code snapshot} that may match a predicate. */
public record ScanPlan(Snapshot snapshot, List<DataFile> files) {}
