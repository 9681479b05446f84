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
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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

  /** Returns every live row and every delete marker of the keys in {@code candidates}. */
  public List<StoredRow> findRows(Collection<DataFile> candidates) {
    PrimaryKey key = reader.getDefinition().findPrimaryKey().orElseThrow();
    IdentityHashMap<DataFile, IndexedFile> indexedFiles = new IdentityHashMap<>();
    for (DataFile file : candidates) {
      if (file.getLiveRowCount() > 0 || MarkerFiles.holdsMarkersOf(file, key)) {
        startProbe(file).ifPresent(indexed -> indexedFiles.put(file, indexed));
      }
    }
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
    List<PartitionField> fields =
        allFields.stream().filter(field -> findKeyColumn(field) >= 0).toList();
    return selections
        .computeIfAbsent(fields, this::groupKeys)
        .get(fields.stream().map(field -> partition.getValue(allFields.indexOf(field))).toList());
  }

  private Map<List<Value>, KeySelection> groupKeys(List<PartitionField> fields) {
    List<ScalarVector> sources =
        fields.stream()
            .map(field -> (ScalarVector) keys.getKeys().getColumn(findKeyColumn(field)))
            .toList();
    Map<List<Value>, ImmutableIntArray.Builder> groups = new HashMap<>();
    for (int keyNumber = 0; keyNumber < keys.getKeyCount(); keyNumber++) {
      List<Value> values = new ArrayList<>(fields.size());
      for (ScalarVector source : sources) {
        values.add(fields.get(values.size()).applyTransform(source.getValue(keyNumber)));
      }
      groups.computeIfAbsent(values, unused -> ImmutableIntArray.builder()).add(keyNumber);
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
