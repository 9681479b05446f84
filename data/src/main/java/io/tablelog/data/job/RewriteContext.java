package io.tablelog.data.job;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.Table;
import io.tablelog.client.TableWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.engine.Session;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.rewrite.FileRewrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The steps that every copy-on-write job takes in one session. */
public final class RewriteContext {
  /** Bounds the local disk space for downloads, and for files that await their upload. */
  private static final long MAX_BATCH_BYTE_COUNT = 4L << 30;

  private static final int MAX_BATCH_FILE_COUNT = 10_000;

  private final Session session;
  private final Table table;
  private final TableDefinition definition;
  private final DataFileWriter writer;

  /** Creates a context that writes files of the size and order in {@code options}. */
  public RewriteContext(Session session, Table table, TableWrite write, CompactionOptions options) {
    this.session = session;
    this.table = table;
    this.definition = write.getDefinition();
    this.writer = new DataFileWriter(session, table, definition, write.getFileAllocator(), options);
  }

  Session getSession() {
    return session;
  }

  TableDefinition getDefinition() {
    return definition;
  }

  DataFileWriter getWriter() {
    return writer;
  }

  /** Copies the rows of each group into new files. */
  public List<FileRewrite> copyGroups(List<List<DataFile>> groups) {
    try (LocalFiles local =
        new LocalFiles(
            session, table, definition, groups.stream().flatMap(List::stream).toList())) {
      return rewriteGroups(local, groups, rows -> rows);
    }
  }

  /** Makes {@code files} readable a batch at a time, and collects the results of {@code step}. */
  List<FileRewrite> processBatches(
      List<DataFile> files, BiFunction<LocalFiles, List<DataFile>, List<FileRewrite>> step) {
    List<FileRewrite> rewrites = new ArrayList<>();
    int completedCount = 0;
    for (List<DataFile> batch :
        FileGroups.splitByWeight(
            files,
            file -> Math.max(file.getByteCount(), MAX_BATCH_BYTE_COUNT / MAX_BATCH_FILE_COUNT),
            MAX_BATCH_BYTE_COUNT)) {
      session
          .getDatabase()
          .getProgress()
          .reportProgress("Rewriting files", completedCount, files.size());
      try (LocalFiles local = new LocalFiles(session, table, definition, batch)) {
        rewrites.addAll(step.apply(local, batch));
      }
      completedCount += batch.size();
    }
    return rewrites;
  }

  /** Replaces {@code files}, combining small ones, with the result of {@code transform}. */
  List<FileRewrite> rewriteFiles(
      LocalFiles local, List<DataFile> files, UnaryOperator<String> transform) {
    // A group is redone as a whole, so it stays well below the size of a full file.
    return rewriteGroups(
        local,
        FileGroups.packFiles(files, CompactionOptions.DEFAULT_TARGET_BYTE_COUNT / 4),
        transform);
  }

  /** {@code transform} maps a query for the rows to another, and keeps the column FILE_NUMBER. */
  private List<FileRewrite> rewriteGroups(
      LocalFiles local, List<List<DataFile>> groups, UnaryOperator<String> transform) {
    if (groups.isEmpty()) {
      return List.of();
    }
    Map<DataFile, Integer> groupNumbers = new LinkedHashMap<>();
    for (int number = 0; number < groups.size(); number++) {
      for (DataFile file : groups.get(number)) {
        groupNumbers.put(file, number);
      }
    }
    String rows =
        transform.apply(
            local.selectNumberedRows(
                List.copyOf(groupNumbers.keySet()),
                file -> requireNonNull(groupNumbers.get(file))));
    Map<Integer, List<DataFile>> outputs =
        groups.size() == 1
            ? Map.of(0, writer.writeRows(rows))
            : writer.writeGroups(
                "SELECT *, %s AS %s FROM (%s)"
                    .formatted(LocalFiles.FILE_NUMBER, DataFileWriter.GROUP_NUMBER, rows));
    return IntStream.range(0, groups.size())
        .mapToObj(
            number -> new FileRewrite(groups.get(number), outputs.getOrDefault(number, List.of())))
        .toList();
  }
}
