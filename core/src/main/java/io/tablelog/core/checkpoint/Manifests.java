package io.tablelog.core.checkpoint;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Functions of a checkpoint manifest. */
public final class Manifests {
  private Manifests() {}

  /** Returns the manifest in {@code bytes}, or empty if they are malformed. */
  public static Optional<CheckpointManifest> parseManifest(byte[] bytes) {
    try {
      return Optional.of(CheckpointManifest.parseFrom(bytes));
    } catch (InvalidProtocolBufferException malformed) {
      return Optional.empty();
    }
  }

  /** Returns a manifest of {@code state} that has no parts yet. */
  static CheckpointManifest.Builder describeState(TableState state) {
    return CheckpointManifest.newBuilder()
        .setSequence(state.getSequence())
        .setHeader(state.getHeader())
        .addAllLeases(state.getLeases().values());
  }

  /**
   * Returns whether {@code manifest} has the header, leases and files that {@code file} describes.
   */
  static boolean matchesLogFile(CheckpointManifest manifest, LogFile file) {
    return manifest.getSequence() == file.getSequence()
        && ControlState.restoreState(manifest.getHeader(), manifest.getLeasesList())
            .matchesDigests(file.body())
        && manifest.getFiles().getDigest() == manifest.getHeader().getFileDigest();
  }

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
