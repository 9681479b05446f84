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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** The steps that every copy-on-write job takes in one session. */
public final class RewriteContext {
  /** The column with the {@linkplain #getFileNumber number} of a row's file. */
  static final String FILE_NUMBER = "__tablelog_file";

  /**
   * From this size, a group has enough row groups to occupy the threads in a statement of its own.
   */
  private static final long LARGE_GROUP_BYTE_COUNT = 16 << 20;

  /** Bounds the local disk space for downloads, and for files that await their upload. */
  private static final long MAX_BATCH_BYTE_COUNT = 4L << 30;

  private static final int MAX_BATCH_FILE_COUNT = 10_000;

  private final Session session;
  private final Table table;
  private final TableDefinition definition;
  private final DataFileWriter writer;
  private final Map<DataFile, Integer> fileNumbers = new HashMap<>();

  /** Changes the rows of files. */
  interface Transform {
    /** Maps {@code rows}, a query over {@code files}, to a query that keeps its extra columns. */
    String transformRows(String rows, List<DataFile> files);

    /** Returns whether a row of {@code file} may move to another partition. */
    default boolean changesPartition(DataFile file) {
      return false;
    }
  }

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

  /** Returns a number that identifies {@code file} in this session. */
  int getFileNumber(DataFile file) {
    return fileNumbers.computeIfAbsent(file, unused -> fileNumbers.size());
  }

  /** Returns a query for the rows of {@code files}, with the extra column {@link #FILE_NUMBER}. */
  String selectNumberedRows(LocalFiles local, List<DataFile> files) {
    return local.selectRows(files, Map.of(FILE_NUMBER, this::getFileNumber));
  }

  /** Returns those of {@code files} whose numbers {@code query} returns. */
  List<DataFile> filterFiles(List<DataFile> files, String query) {
    Set<Integer> numbers = Set.copyOf(session.queryRows(query, row -> row.getInt(1)));
    return files.stream().filter(file -> numbers.contains(getFileNumber(file))).toList();
  }

  /** Copies the rows of each group into new files. */
  public List<FileRewrite> copyGroups(List<List<DataFile>> groups) {
    try (LocalFiles local =
        new LocalFiles(
            session, table, definition, groups.stream().flatMap(List::stream).toList())) {
      return rewriteGroups(local, groups, (rows, files) -> rows);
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
  List<FileRewrite> rewriteFiles(LocalFiles local, List<DataFile> files, Transform transform) {
    // A group is redone as a whole, so it stays well below the size of a full file.
    return rewriteGroups(
        local,
        FileGroups.packFiles(files, CompactionOptions.DEFAULT_TARGET_BYTE_COUNT / 4),
        transform);
  }

  private List<FileRewrite> rewriteGroups(
      LocalFiles local, List<List<DataFile>> groups, Transform transform) {
    List<FileRewrite> rewrites = new ArrayList<>();
    List<List<DataFile>> smallGroups = new ArrayList<>();
    for (List<DataFile> group : groups) {
      if (groups.size() > 1 && FileGroups.sumByteCounts(group) < LARGE_GROUP_BYTE_COUNT) {
        smallGroups.add(group);
        continue;
      }
      String rows = transform.transformRows(selectNumberedRows(local, group), group);
      boolean repartitioned = group.stream().anyMatch(transform::changesPartition);
      rewrites.add(
          new FileRewrite(
              group,
              repartitioned
                  ? writer.writeRows(rows)
                  : writer.writePartition(rows, group.get(0).getPartition())));
    }
    if (!smallGroups.isEmpty()) {
      rewrites.addAll(rewriteInOneStatement(local, smallGroups, transform));
    }
    return rewrites;
  }

  private List<FileRewrite> rewriteInOneStatement(
      LocalFiles local, List<List<DataFile>> groups, Transform transform) {
    Map<DataFile, Integer> groupNumbers = new LinkedHashMap<>();
    for (int number = 0; number < groups.size(); number++) {
      for (DataFile file : groups.get(number)) {
        groupNumbers.put(file, number);
      }
    }
    List<DataFile> files = List.copyOf(groupNumbers.keySet());
    String rows =
        local.selectRows(
            files,
            Map.of(
                FILE_NUMBER,
                this::getFileNumber,
                DataFileWriter.GROUP_NUMBER,
                file -> requireNonNull(groupNumbers.get(file))));
    Map<Integer, List<DataFile>> outputs = writer.writeGroups(transform.transformRows(rows, files));
    return IntStream.range(0, groups.size())
        .mapToObj(
            number -> new FileRewrite(groups.get(number), outputs.getOrDefault(number, List.of())))
        .toList();
  }
}
