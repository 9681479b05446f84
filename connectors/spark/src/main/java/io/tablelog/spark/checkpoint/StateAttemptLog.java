package io.tablelog.spark.checkpoint;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager;

/**
 * Orders the attempts that store the state of one micro-batch. Each entry is created exclusively,
 * and the attempt that planned the micro-batch precedes the first. Only the run of the last entry
 * may replace a state file.
 */
public final class StateAttemptLog {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern ENTRY_NAME = Pattern.compile("(\\d{1,18})-\\d+");

  private final CheckpointFileManager files;
  private final Path directory;

  /**
   * @param microBatchId distinguishes an epoch that was planned again
   * @param isCommitted false if the run begins its attempt, and true if the state files belong to
   *     the committed output
   */
  public record Entry(String microBatchId, String runId, boolean isCommitted) {}

  public StateAttemptLog(CheckpointFileManager files, Path checkpointRoot) {
    this.files = files;
    this.directory = new Path(checkpointRoot, "tablelog-state-attempts");
  }

  public List<Entry> readEntries(long epoch) {
    List<Entry> entries = new ArrayList<>();
    while (files.exists(getPath(epoch, entries.size()))) {
      Path path = getPath(epoch, entries.size());
      try (InputStream input = files.open(path)) {
        entries.add(JSON.readValue(input, Entry.class));
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot read " + path, e);
      }
    }
    return entries;
  }

  /** Returns false if another run has created the entry at {@code index}. */
  public boolean addEntry(long epoch, int index, Entry entry) {
    files.mkdirs(directory);
    var output = files.createAtomic(getPath(epoch, index), /* overwriteIfPossible= */ false);
    try {
      output.write(JSON.writeValueAsBytes(entry));
      output.close();
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    } catch (IOException e) {
      output.cancel();
      throw new UncheckedIOException("Cannot write " + getPath(epoch, index), e);
    }
  }

  /** Deletes the first {@code entryCount} entries of {@code epoch}, in an order without gaps. */
  public void deleteEntries(long epoch, int entryCount) {
    for (int index = entryCount - 1; index >= 0; index--) {
      files.delete(getPath(epoch, index));
    }
  }

  /** Returns the epoch of each entry. */
  public Multiset<Long> listEpochs() {
    return files.exists(directory)
        ? Arrays.stream(files.list(directory))
            .map(file -> ENTRY_NAME.matcher(file.getPath().getName()))
            .filter(Matcher::matches)
            .map(name -> Long.parseLong(name.group(1)))
            .collect(ImmutableMultiset.toImmutableMultiset())
        : ImmutableMultiset.of();
  }

  private Path getPath(long epoch, int index) {
    return new Path(directory, epoch + "-" + index);
  }
}
