package io.tablelog.core.commit;

import com.google.common.collect.EvictingQueue;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Tells a sequencer about the outputs of compactions before they commit. Beside groups, a
 * compaction's first attempt is nearly always refused. Thread-safe.
 */
public final class UpcomingFiles {
  private static final int MAX_FILE_COUNT = 256;

  private final Queue<byte[]> encodedFiles = EvictingQueue.create(MAX_FILE_COUNT);
  private boolean hasSeenGroup;

  /** Returns {@code response}, with the files since the previous group if it answers a group. */
  public CommitResponse completeResponse(CommitRequest request, CommitResponse response) {
    Entry entry = request.getRecord().getEntry();
    if (entry.getMembersCount() > 0 && request.getReadPredicatesCount() > 0) {
      List<DataFile> files = takeFiles();
      return files.isEmpty()
          ? response
          : response.toBuilder().setUpcomingFiles(FileList.of(files).toBytes()).build();
    }
    if (entry.getData().getKind() == DataChange.Kind.COMPACTION
        && response.hasRefusal()
        && response.getRefusal().getReason() == Refusal.Reason.CONFLICT) {
      addFiles(FileList.fromBytes(entry.getData().getAdded().getInlineFiles()));
    }
    return response;
  }

  private synchronized void addFiles(List<DataFile> files) {
    if (hasSeenGroup) {
      files.forEach(file -> encodedFiles.add(file.toBytes()));
    }
  }

  private synchronized List<DataFile> takeFiles() {
    hasSeenGroup = true;
    Map<String, DataFile> files = new LinkedHashMap<>();
    encodedFiles.stream()
        .map(DataFile::fromBytes)
        .forEach(file -> files.put(file.getPhysicalPath(), file));
    encodedFiles.clear();
    return List.copyOf(files.values());
  }
}
