package io.tablelog.core.state;

import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.part.PartStore;
import java.util.List;
import java.util.Map;

/**
 * Everything that the log says up to one object. Immutable.
 *
 * @param base the checkpoint that {@code files} and {@code tail} build on. It is older than the
 *     header's checkpoint while that one is being loaded, or if that one is damaged.
 */
public record TableState(
    LogPosition position, ControlState control, FileIndex files, Checkpoint base, LogTail tail) {

  /** Returns the state before the first log object. */
  public static TableState createEmpty(PartStore parts) {
    return new TableState(
        LogPosition.START,
        ControlState.EMPTY,
        FileIndex.createEmpty(parts),
        Checkpoint.createEmpty(parts),
        LogTail.EMPTY);
  }

  /** Returns the state of {@code checkpoint}, whose last log object is {@code file}. */
  public static TableState restoreState(Checkpoint checkpoint, LogFile file, PartStore parts) {
    CheckpointManifest manifest = checkpoint.manifest();
    return new TableState(
        LogPosition.of(file),
        ControlState.restoreState(manifest.getHeader(), manifest.getLeasesList()),
        FileIndex.openIndex(parts, manifest.getFiles()),
        checkpoint,
        LogTail.EMPTY);
  }

  /**
   * Returns the state after the next log object.
   *
   * @throws CorruptLogException if {@code file} does not follow from this state
   */
  public TableState applyLogFile(LogFile file) {
    if (file.getSequence() != getSequence() + 1) {
      throw new CorruptLogException(file.getSequence(), "cannot follow sequence=" + getSequence());
    }
    return applyLogFile(file, StateTransition.replayLogFile(control, position.checksum(), file));
  }

  /** Like {@link #applyLogFile(LogFile)}, for the writer that has computed {@code nextControl}. */
  public TableState applyLogFile(LogFile file, ControlState nextControl) {
    List<Entry> entries = file.getEntries();
    FileIndex nextFiles = files;
    for (Entry entry : entries) {
      nextFiles = TableVersion.applyToFiles(nextFiles, entry);
    }
    return new TableState(
        LogPosition.of(file),
        nextControl,
        nextFiles,
        base,
        tail.appendFile(file, entries, nextControl.getHeader()));
  }

  /** Returns the same state, built on a {@code checkpoint} between the base and this position. */
  public TableState rebaseOnCheckpoint(Checkpoint checkpoint) {
    return new TableState(
        position,
        control,
        files.rebaseOnManifest(checkpoint.manifest().getFiles(), checkpoint.parts()),
        checkpoint,
        tail.removeThrough(checkpoint.getSequence()));
  }

  /** Returns whether the base is the newest published checkpoint. */
  public boolean hasCurrentBase() {
    return base.reference().equals(getHeader().getCheckpoint());
  }

  public long getSequence() {
    return position.sequence();
  }

  public long getVersion() {
    return getHeader().getVersion();
  }

  public TableHeader getHeader() {
    return control.getHeader();
  }

  /** Returns the open leases by ascending id. */
  public Map<Long, Lease> getLeases() {
    return control.getLeases();
  }

  public TableVersion toVersion() {
    return new TableVersion(getHeader(), files);
  }
}
