package io.tablelog.migration.delta;

import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.tablelog.migration.source.SourceStorage;

/** Delta Kernel's default engine, with Tablelog's stores and Parquet reader instead of Hadoop's. */
record LogEngine(SourceStorage storage) implements Engine {
  @Override
  public ExpressionHandler getExpressionHandler() {
    return new DefaultExpressionHandler();
  }

  @Override
  public JsonHandler getJsonHandler() {
    return new DefaultJsonHandler(new LogFileIo(storage));
  }

  @Override
  public FileSystemClient getFileSystemClient() {
    return new DefaultFileSystemClient(new LogFileIo(storage));
  }

  @Override
  public ParquetHandler getParquetHandler() {
    return new CheckpointReader(storage);
  }
}
