package io.tablelog.spark.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.PeekingIterator;
import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.rewrite.FileRewrite;
import io.tablelog.spark.read.FileTaskTable;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.functions;
import scala.Option;

/**
 * Runs Spark jobs that read a transaction's files and write new ones, without adding them. Columns
 * are named by a prefix and their position, so that no table column needs quoting or can collide.
 */
public final class RowJobs {
  /** The index of the group of files that a row came from. */
  public static final String GROUP = "group";

  /** The size of the files that one task rewrites together. */
  public static final long MAX_GROUP_BYTES = 128L << 20;

  private final TableVersion version;
  private final TaskWriterFactory writers;
  private final List<Field> fields;

  private record GroupFiles(int group, List<DataFile> files) implements Serializable {}

  public RowJobs(TableVersion version, FileAllocator allocator, FileLimits limits) {
    this.version = version;
    this.fields = version.getSchema().getFields();
    // The writers omit the group, which follows the table's columns.
    List<Expression> tableColumns = InputColumns.createReferences(version.getSchema());
    this.writers = new TaskWriterFactory(version.getFiles(), allocator, limits, tableColumns);
  }

  public TableVersion getVersion() {
    return version;
  }

  public Column getColumn(String prefix, Field field) {
    return functions.col(prefix + fields.indexOf(field));
  }

  /** Returns the column with the location of a row's file. */
  public Column getFileColumn(String prefix) {
    return functions.col(prefix + fields.size());
  }

  public Column[] getColumns(String prefix, List<Field> selected) {
    return selected.stream().map(field -> getColumn(prefix, field)).toArray(Column[]::new);
  }

  public static Dataset<Row> renameColumns(Dataset<Row> rows, String prefix) {
    return rows.toDF(
        IntStream.range(0, rows.schema().size())
            .mapToObj(index -> prefix + index)
            .toArray(String[]::new));
  }

  public Dataset<Row> readFiles(List<DataFile> files, String prefix) {
    return renameColumns(FileTaskTable.readFiles(version, files), prefix);
  }

  /** Reads each group in one task, and adds the column {@link #GROUP}. */
  public Dataset<Row> readGroups(List<List<DataFile>> groups, String prefix) {
    return renameColumns(FileTaskTable.readGroups(version, groups), prefix)
        .withColumn(GROUP, functions.spark_partition_id());
  }

  /**
   * Writes each group's rows to files of its own. Within a task, {@code rows} should be ordered by
   * group and partition; otherwise there are more files.
   */
  public List<FileRewrite> writeGroups(
      List<List<DataFile>> groups, Dataset<Row> rows, String prefix) {
    QueryExecution query =
        rows.select(ObjectArrays.concat(getColumns(prefix, fields), functions.col(GROUP)))
            .queryExecution();
    TaskWriterFactory factory = writers;
    int groupOrdinal = fields.size();
    List<GroupFiles> written =
        SQLExecution.withNewExecutionId(
            query,
            Option.apply("tablelog rewrite"),
            () ->
                query
                    .toRdd()
                    .toJavaRDD()
                    .mapPartitions(
                        taskRows -> writeTask(factory, taskRows, groupOrdinal).iterator())
                    .collect());
    ListMultimap<Integer, DataFile> outputs = ArrayListMultimap.create();
    written.forEach(group -> outputs.putAll(group.group(), group.files()));
    return IntStream.range(0, groups.size())
        .mapToObj(group -> new FileRewrite(groups.get(group), outputs.get(group)))
        .toList();
  }

  private static List<GroupFiles> writeTask(
      TaskWriterFactory factory, Iterator<InternalRow> taskRows, int groupOrdinal)
      throws IOException {
    List<GroupFiles> written = new ArrayList<>();
    PeekingIterator<InternalRow> rows = Iterators.peekingIterator(taskRows);
    while (rows.hasNext()) {
      int group = requireNonNull(rows.peek()).getInt(groupOrdinal);
      try (var writer = factory.createWriter()) {
        while (rows.hasNext() && requireNonNull(rows.peek()).getInt(groupOrdinal) == group) {
          writer.write(requireNonNull(rows.next()));
        }
        written.add(new GroupFiles(group, writer.commit().files()));
      }
    }
    return written;
  }

  /** Returns those of {@code files} that have one of the values of {@link #getFileColumn}. */
  public List<DataFile> selectFiles(List<DataFile> files, List<String> locations) {
    TableFiles table = version.getFiles();
    Set<String> selected = Set.copyOf(locations);
    return files.stream()
        .filter(file -> selected.contains(table.getLocation(file.getPath())))
        .toList();
  }
}
