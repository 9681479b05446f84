package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import java.io.Serializable;
import org.roaringbitmap.RoaringBitmap;

/** All {@code positions} that {@code file} must lose, with those of its current vector. */
public record Removal(DataFile file, RoaringBitmap positions) implements Serializable {}
