package io.tablelog.core.index;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.FileList;

/**
 * Part of a scan's result.
 *
 * @param files in ascending order
 * @param resumeToken continues the scan, or is empty after the last page
 */
public record FilePage(FileList files, ByteString resumeToken) {}
