package io.tablelog.jobs.importing;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import java.util.List;

/** The table at {@code location}, which may not exist yet, into which an import copies files. */
public record CopyTarget(
    TableDefinition definition, String location, ObjectStore store, FileAllocator allocator) {
  /** Copies the rows of the external {@code file}, and returns the new files. Blocks. */
  public List<DataFile> copyFile(DataFile file, FileStores stores, WriterOptions options) {
    return new FileCopier(
            new TableReader(definition, store, stores),
            store,
            allocator::allocatePath,
            options.withTargetByteCount(TableProperties.getTargetByteCount(definition)))
        .copyLiveRows(List.of(file), List.of(), 1)
        .outputs();
  }
}
