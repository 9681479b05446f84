package io.tablelog.parquet.format;

import io.tablelog.core.file.DataFile;

/**
 * Records in a file's name that its {@link FileProfile} is exact, so that no export reads the file.
 * Allocated names are hexadecimal, so no earlier release's file has the prefix.
 */
public final class ExactFileNames {
  private static final String PREFIX = "x";

  private ExactFileNames() {}

  /** Returns the path for an exact file, given an allocated path. */
  public static String derivePath(String path) {
    return new StringBuilder(path).insert(path.lastIndexOf('/') + 1, PREFIX).toString();
  }

  /** Returns false if the profile of {@code file} is unknown. */
  public static boolean isExact(DataFile file) {
    String path = file.getPhysicalPath();
    return file.findUpload() != null && path.startsWith(PREFIX, path.lastIndexOf('/') + 1);
  }
}
