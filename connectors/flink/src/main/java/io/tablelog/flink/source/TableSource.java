package io.tablelog.flink.source;

import java.io.Serializable;
import java.util.function.Function;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.java.typeutils.ResultTypeQueryable;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.types.Row;

/** The source of both APIs, which differ in the class of their records. */
public final class TableSource<T>
    implements Source<T, TableSplit, SourceState>, ResultTypeQueryable<T> {
  private static final long serialVersionUID = 1;

  /** Creates the conversion from rows to records in each subtask. */
  public interface ConverterFactory<T> extends Serializable {
    Function<Row, T> createConverter(ClassLoader classLoader);
  }

  private final SourceSettings settings;
  private final TypeInformation<T> recordType;
  private final ConverterFactory<T> converterFactory;

  public TableSource(
      SourceSettings settings,
      TypeInformation<T> recordType,
      ConverterFactory<T> converterFactory) {
    this.settings = settings;
    this.recordType = recordType;
    this.converterFactory = converterFactory;
  }

  public SourceSettings getSettings() {
    return settings;
  }

  @Override
  public Boundedness getBoundedness() {
    return settings.start().isBounded() ? Boundedness.BOUNDED : Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public TypeInformation<T> getProducedType() {
    return recordType;
  }

  @Override
  public SourceReader<T, TableSplit> createReader(SourceReaderContext context) {
    return new TableSourceReader<>(
        settings,
        context,
        converterFactory.createConverter(context.getUserCodeClassLoader().asClassLoader()));
  }

  @Override
  public SplitEnumerator<TableSplit, SourceState> createEnumerator(
      SplitEnumeratorContext<TableSplit> context) {
    return new TableEnumerator(settings, context, /* restored= */ null);
  }

  @Override
  public SplitEnumerator<TableSplit, SourceState> restoreEnumerator(
      SplitEnumeratorContext<TableSplit> context, SourceState state) {
    return new TableEnumerator(settings, context, state);
  }

  @Override
  public SimpleVersionedSerializer<TableSplit> getSplitSerializer() {
    return new TableSplit.Serializer();
  }

  @Override
  public SimpleVersionedSerializer<SourceState> getEnumeratorCheckpointSerializer() {
    return new SourceState.Serializer();
  }
}
