package io.tablelog.parquet.read;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.RangeReader;

/** A data file with its footer, and access to its bytes. It holds nothing that must be closed. */
public record OpenedFile(DataFile file, ParquetFooter footer, RangeReader ranges) {
  public OpenedFile {
    footer.checkRowCount(file);
  }
}
