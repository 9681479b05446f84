package io.tablelog.sequencer.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.Value;
import io.tablelog.jobs.markers.KeyDigests;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of one set of keys in successive lists of files. It probes each file once, so a
 * repetition costs only the new files and vectors. Not thread-safe.
 */
public final class KeySearch {
  private final KeyIndex index;
  private final TableReader reader;
  private final KeySet keys;
  private final long searchNumber;
  private final Executor executor;
  private final IndexedColumns columns;
  private final Map<IndexedFile, CompletableFuture<List<KeySegment.Match>>> matchesByFile =
      new HashMap<>();

  /** By the partition fields that the key determines, and then by their values. */
  private final Map<List<PartitionField>, Map<List<Value>, KeySelection>> selections =
      new HashMap<>();

  private final KeySet digests = new KeySet(IndexedColumns.DIGESTS.getKeyFields());
  private final ListMultimap<Integer, Integer> keyNumbersByDigest = ArrayListMultimap.create();
  private final Supplier<KeySelection> digestSelection =
      LazyValues.memoizeResult(this::computeDigests);

  KeySearch(KeyIndex index, TableReader reader, KeySet keys, long searchNumber, Executor executor) {
    this.index = index;
    this.reader = reader;
    this.keys = keys;
    this.searchNumber = searchNumber;
    this.executor = executor;
    this.columns = IndexedColumns.of(reader.getDefinition());
  }

  /** Returns the values of the current partition fields that the keys determine. */
  public Set<Partition> listKeyPartitions() {
    List<PartitionField> fields = listKeyedFields(reader.getDefinition().getPartitionSpec());
    Set<Partition> partitions = new HashSet<>();
    for (List<Value> values : selections.computeIfAbsent(fields, this::groupKeys).keySet()) {
      Partition partition = Partition.EMPTY;
      for (int index = 0; index < fields.size(); index++) {
        partition = partition.appendValue(fields.get(index), values.get(index));
      }
      partitions.add(partition);
    }
    return partitions;
  }

  /** Does the part of {@link #findRows} that no later vector changes. */
  public void probeFiles(Collection<DataFile> candidates) {
    for (IndexedFile indexed : startProbes(candidates).values()) {
      Transfers.awaitResult(requireNonNull(matchesByFile.get(indexed)));
    }
  }

  /** Returns every live row and every delete marker of the keys in {@code candidates}. */
  public List<StoredRow> findRows(Collection<DataFile> candidates) {
    IdentityHashMap<DataFile, IndexedFile> indexedFiles = startProbes(candidates);
    List<DataFile> files = List.copyOf(indexedFiles.keySet());
    Iterator<DeletedPositions> vectors =
        Transfers.awaitResult(
                reader
                    .getVectorReader()
                    .readPositions(
                        files, file -> requireNonNull(indexedFiles.get(file)).listKnownPositions()))
            .iterator();
    List<Supplier<List<StoredRow>>> filters = new ArrayList<>();
    for (DataFile file : files) {
      IndexedFile indexed = requireNonNull(indexedFiles.get(file));
      DeletedPositions deleted = vectors.next();
      indexed.readPositions = deleted;
      var matches = awaitMatches(file, indexed, deleted);
      filters.add(() -> selectRows(file, deleted, matches));
    }
    return filters.parallelStream().map(Supplier::get).flatMap(List::stream).toList();
  }

  private IdentityHashMap<DataFile, IndexedFile> startProbes(Collection<DataFile> candidates) {
    PrimaryKey key = reader.getDefinition().findPrimaryKey().orElseThrow();
    IdentityHashMap<DataFile, IndexedFile> indexedFiles = new IdentityHashMap<>();
    for (DataFile file : candidates) {
      if (file.getLiveRowCount() > 0 || MarkerFiles.holdsMarkersOf(file, key)) {
        startProbe(file).ifPresent(indexed -> indexedFiles.put(file, indexed));
      }
    }
    return indexedFiles;
  }

  /** Returns empty if no key belongs to the partition of {@code file}. */
  private Optional<IndexedFile> startProbe(DataFile file) {
    boolean holdsDigests = MarkerFiles.holdsDigests(file);
    KeySelection selection = holdsDigests ? digestSelection.get() : selectKeys(file.getPartition());
    if (selection == null) {
      return Optional.empty();
    }
    IndexedFile indexed = index.getOrAddFile(file, holdsDigests ? IndexedColumns.DIGESTS : columns);
    var earlier = matchesByFile.get(indexed);
    if (earlier == null || earlier.isCompletedExceptionally()) {
      matchesByFile.put(
          indexed,
          indexed.findMatches(selection, DeletedPositions.NONE, searchNumber, reader, executor));
    }
    return Optional.of(indexed);
  }

  /** Probes again if a deleted row of a repeated key hides a live one. */
  private List<KeySegment.Match> awaitMatches(
      DataFile file, IndexedFile indexed, DeletedPositions deleted) {
    var matches = Transfers.awaitResult(requireNonNull(matchesByFile.get(indexed)));
    boolean hidesLiveRow =
        !MarkerFiles.isMarkerFile(file)
            && matches.stream()
                .anyMatch(
                    match ->
                        match.otherPositions() != null
                            && deleted.containsPosition(match.position())
                            && findLivePositions(match.otherPositions(), deleted) != null);
    return hidesLiveRow
        ? Transfers.awaitResult(
            indexed.findMatches(
                requireNonNull(selectKeys(file.getPartition())),
                deleted,
                searchNumber,
                reader,
                executor))
        : matches;
  }

  /** Returns null if none of {@code positions} is live. */
  private static @Nullable RoaringBitmap findLivePositions(
      @Nullable RoaringBitmap positions, DeletedPositions deleted) {
    if (positions == null) {
      return null;
    }
    RoaringBitmap live = new RoaringBitmap();
    positions.stream().filter(position -> !deleted.containsPosition(position)).forEach(live::add);
    return live.isEmpty() ? null : live;
  }

  private List<StoredRow> selectRows(
      DataFile file, DeletedPositions deleted, List<KeySegment.Match> matches) {
    List<StoredRow> rows = new ArrayList<>();
    boolean holdsMarkers = MarkerFiles.isMarkerFile(file);
    boolean holdsDigests = MarkerFiles.holdsDigests(file);
    OptionalLong firstRowId = file.getAttributes().firstRowId();
    for (KeySegment.Match match : matches) {
      if (holdsMarkers || !deleted.containsPosition(match.position())) {
        // A file that was indexed before its commit had no row ids to inherit.
        long rowId =
            match.rowId() == StoredRow.NO_ROW_ID && firstRowId.isPresent()
                ? firstRowId.getAsLong() + match.position()
                : match.rowId();
        for (int keyNumber :
            holdsDigests ? keyNumbersByDigest.get(match.keyNumber()) : List.of(match.keyNumber())) {
          rows.add(
              new StoredRow(
                  keyNumber,
                  file,
                  deleted,
                  match.position(),
                  rowId,
                  match.sequence(),
                  holdsMarkers ? null : findLivePositions(match.otherPositions(), deleted)));
        }
      }
    }
    return rows;
  }

  private @Nullable KeySelection selectKeys(Partition partition) {
    List<PartitionField> allFields = partition.getSpec().fields();
    List<PartitionField> fields = listKeyedFields(partition.getSpec());
    return selections
        .computeIfAbsent(fields, this::groupKeys)
        .get(fields.stream().map(field -> partition.getValue(allFields.indexOf(field))).toList());
  }

  private List<PartitionField> listKeyedFields(PartitionSpec spec) {
    return spec.fields().stream().filter(field -> findKeyColumn(field) >= 0).toList();
  }

  private Map<List<Value>, KeySelection> groupKeys(List<PartitionField> fields) {
    // The transforms are applied once for each distinct combination of their sources.
    RowBatch sources =
        new RowBatch(
            fields.stream()
                .map(field -> columns.getKeyFields().get(findKeyColumn(field)))
                .toList());
    for (int index = 0; index < fields.size(); index++) {
      sources
          .getColumn(index)
          .appendRange(
              keys.getKeys().getColumn(findKeyColumn(fields.get(index))), 0, keys.getKeyCount());
    }
    sources.finishRows(keys.getKeyCount());
    KeySet distinctSources = new KeySet(sources.getFields());
    int[] sourceNumbers = distinctSources.addKeys(sources);
    Map<List<Value>, ImmutableIntArray.Builder> groups = new HashMap<>();
    var groupsBySource = new ImmutableIntArray.Builder[distinctSources.getKeyCount()];
    for (int number = 0; number < groupsBySource.length; number++) {
      List<Value> values = new ArrayList<>(fields.size());
      for (PartitionField field : fields) {
        ScalarVector source = (ScalarVector) distinctSources.getKeys().getColumn(values.size());
        values.add(field.applyTransform(source.getValue(number)));
      }
      groupsBySource[number] =
          groups.computeIfAbsent(values, unused -> ImmutableIntArray.builder());
    }
    for (int keyNumber = 0; keyNumber < sourceNumbers.length; keyNumber++) {
      groupsBySource[sourceNumbers[keyNumber]].add(keyNumber);
    }
    return new HashMap<>(
        Maps.transformValues(groups, keyNumbers -> new KeySelection(keys, keyNumbers.build())));
  }

  private int findKeyColumn(PartitionField field) {
    return Iterables.indexOf(columns.getKeyFields(), column -> column.id() == field.sourceId());
  }

  private KeySelection computeDigests() {
    KeyDigests hasher = new KeyDigests(columns.getKeyFields());
    RowBatch values = new RowBatch(IndexedColumns.DIGESTS.getKeyFields());
    for (int keyNumber = 0; keyNumber < keys.getKeyCount(); keyNumber++) {
      values.appendRow(new Object[] {hasher.computeDigest(keys.getKeys(), keyNumber)});
      keyNumbersByDigest.put(digests.addKey(values, keyNumber), keyNumber);
    }
    return new KeySelection(
        digests, ImmutableIntArray.copyOf(IntStream.range(0, digests.getKeyCount())));
  }
}
