package io.tablelog.core.checkpoint;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.index.FileIndex;
import java.util.ArrayList;
import java.util.List;

/** Functions of a checkpoint manifest. */
public final class Manifests {
  private Manifests() {}

  /** Returns whether the files and batches that were written are those that the log describes. */
  static boolean hasMatchingDigests(CheckpointManifest manifest) {
    return manifest.getFiles().getDigest() == manifest.getHeader().getFileDigest()
        && manifest.getBatches().getDigest() == manifest.getHeader().getBatchDigest();
  }

  /** Returns the keys of the parts that {@code manifest} uses. */
  public static List<String> listPartKeys(CheckpointManifest manifest) {
    List<String> keys = new ArrayList<>(FileIndex.listPartKeys(manifest.getFiles()));
    keys.addAll(BatchRuns.listPartKeys(manifest.getBatches()));
    return keys;
  }
}
