package io.tablelog.iceberg.plan;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tablelog.core.file.FileList;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.util.JsonUtil;

/** Encodes a page of the file index as the response to {@code scan}. */
record PlanEncoder(
    ScanRequest scan,
    List<ResidualFilters> residualsBySpecId,
    IcebergLayout layout,
    Function<io.tablelog.core.file.DataFile, DataFile> converter,
    Predicate<DataFile> partitionFilter,
    boolean isFirstPage) {
  /** Each task repeats the filter, so one page of the index may need many responses. */
  private static final int RESPONSE_BYTE_COUNT = 4 << 20;

  /** A task without its filter and its statistics. */
  private static final int TYPICAL_TASK_BYTE_COUNT = 300;

  /** Statistics are about this many times larger in JSON than in the index. */
  private static final int JSON_EXPANSION = 4;

  long estimateByteCount(ReadResponse page) {
    long taskByteCount =
        (long) TYPICAL_TASK_BYTE_COUNT + residualsBySpecId.get(0).importedFilter().length();
    return taskByteCount * FileList.fromBytes(page.getFiles()).size()
        + (long) JSON_EXPANSION * page.getFiles().size();
  }

  /** Returns the response. {@code deleteFiles} has one for each file with a deletion vector. */
  byte[] encodePage(FilePage page, List<DeleteFile> deleteFiles) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonUtil.factory().createGenerator(output)) {
      json.writeStartObject();
      if (isFirstPage) {
        json.writeStringField("status", "completed");
        json.writeStringField("plan-id", Long.toString(scan.getSnapshotId()));
      }
      FileList files = page.files();
      int index = 0;
      int deleteCount = 0;
      List<DeleteFile> usedDeleteFiles = new ArrayList<>();
      json.writeArrayFieldStart("file-scan-tasks");
      while (index < files.size() && output.size() < RESPONSE_BYTE_COUNT) {
        io.tablelog.core.file.DataFile file = files.get(index++);
        if (ExportKeys.isExported(file)) {
          deleteCount += ExportKeys.hasDeleteFile(file) ? 1 : 0;
          var converted = converter.apply(file);
          if (!partitionFilter.test(converted)) {
            continue;
          }
          int deleteIndex = -1;
          if (ExportKeys.hasDeleteFile(file)) {
            deleteIndex = usedDeleteFiles.size();
            usedDeleteFiles.add(deleteFiles.get(deleteCount - 1));
          }
          writeTask(
              json,
              converted,
              deleteIndex,
              layout,
              residualsBySpecId.get(converted.specId()).getFilter(file));
        }
      }
      json.writeEndArray();
      json.writeArrayFieldStart("delete-files");
      for (DeleteFile deleteFile : usedDeleteFiles) {
        ContentFileParser.toJson(deleteFile, layout.getSpecs().get(deleteFile.specId()), json);
      }
      json.writeEndArray();
      // A resume token is the sort key of the next file.
      byte[] token =
          index < files.size() ? files.get(index).getSortKey() : page.resumeToken().toByteArray();
      if (token.length > 0) {
        json.writeArrayFieldStart("plan-tasks");
        json.writeString(scan.formatPlanTask(token));
        json.writeEndArray();
      }
      json.writeEndObject();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }

  /** {@code deleteIndex} is an index into the response's delete files, or negative for none. */
  private static void writeTask(
      JsonGenerator json, DataFile file, int deleteIndex, IcebergLayout layout, String filter)
      throws IOException {
    json.writeStartObject();
    json.writeFieldName("data-file");
    ContentFileParser.toJson(file, layout.getSpecs().get(file.specId()), json);
    if (deleteIndex >= 0) {
      json.writeArrayFieldStart("delete-file-references");
      json.writeNumber(deleteIndex);
      json.writeEndArray();
    }
    // The field is optional, but without it Spark fails and pyiceberg counts unfiltered rows.
    json.writeFieldName("residual-filter");
    json.writeRawValue(filter);
    json.writeEndObject();
  }
}
