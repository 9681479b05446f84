package io.tablelog.differential.run;

import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * Holds Delta's tables and Spark's checkpoints. Unlike Hadoop's default, it writes no checksum
 * files and starts no chmod process for each file.
 */
public final class PlainLocalFileSystem extends RawLocalFileSystem {
  @Override
  public void setPermission(Path path, FsPermission permission) {}
}
