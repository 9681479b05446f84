package io.tablelog.data.change;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.planner.engine.TargetFile;
import java.nio.file.Path;
import java.util.List;

/** The result of a query in a temporary Parquet file, which many threads can read as batches. */
record QueryFile(Path path, TargetFile file) {
  /** Runs {@code query}, whose columns have the names and the types of {@code fields}. */
  static QueryFile writeFile(LocalStatement statement, String query, List<Field> fields) {
    return writeFile(
        statement.session,
        new TableReader(statement.definition, statement.getTableStore(), statement.getFileStores()),
        query,
        fields);
  }

  static QueryFile writeFile(
      Session session, TableReader reader, String query, List<Field> fields) {
    Path path = session.createDirectory().resolve("rows.parquet");
    String copy =
        "COPY (%s) TO %s (FORMAT parquet, COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 0, RETURN_STATS, FIELD_IDS {%s}, %s)"
            .formatted(
                query,
                Sql.quoteText(path.toString()),
                DataFileWriter.formatFieldIds(fields),
                DataFileWriter.PAGE_SIZE_OPTIONS);
    DataFile file =
        session
            .queryRows(
                copy,
                row ->
                    DataFile.builder()
                        .setPath(path.toString())
                        .setRowCount(row.getLong("count"))
                        .setByteCount(row.getLong("file_size_bytes"))
                        .build())
            .get(0);
    return new QueryFile(path, TargetFile.openFile(reader, file));
  }

  long getRowCount() {
    return file.openedFile().file().getPhysicalRowCount();
  }
}
