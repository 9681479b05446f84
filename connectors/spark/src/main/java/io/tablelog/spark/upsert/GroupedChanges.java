package io.tablelog.spark.upsert;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SequenceGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;

/**
 * Orders the upserts of one key in a write that sets sequence groups. Each group may take its
 * values from another upsert, so none of them is redundant.
 */
final class GroupedChanges {
  /** Columns that take their values from the highest upsert in {@code order}. */
  private record Track(
      Comparator<InternalRow> order, BiPredicate<InternalRow, InternalRow> hasSameValues) {}

  private final List<Track> tracks = new ArrayList<>();
  private final Comparator<InternalRow> upsertOrder;

  /** Both functions take ordinals of {@code layout}. */
  GroupedChanges(
      ChangeLayout layout,
      Function<List<Integer>, Comparator<InternalRow>> createOrder,
      Function<List<Integer>, BiPredicate<InternalRow, InternalRow>> createEquality) {
    List<Integer> fieldIds = layout.columns().stream().map(Field::id).toList();
    List<Integer> ungrouped = new ArrayList<>(IntStream.range(0, fieldIds.size()).boxed().toList());
    List<Integer> orderOrdinals = new ArrayList<>(layout.listOrderOrdinals());
    for (SequenceGroup group : layout.listWrittenGroups()) {
      Integer sequence = fieldIds.indexOf(group.sequenceFieldId());
      List<Integer> members =
          group.fieldIds().stream().map(fieldIds::indexOf).filter(ordinal -> ordinal >= 0).toList();
      tracks.add(
          new Track(
              createOrder.apply(
                  Stream.concat(Stream.of(sequence), layout.listOrderOrdinals().stream()).toList()),
              createEquality.apply(members)));
      ungrouped.remove(sequence);
      ungrouped.removeAll(members);
      orderOrdinals.add(sequence);
    }
    tracks.add(
        new Track(createOrder.apply(layout.listOrderOrdinals()), createEquality.apply(ungrouped)));
    upsertOrder = createOrder.apply(orderOrdinals);
  }

  List<InternalRow> sortUpserts(List<InternalRow> upserts) {
    return upserts.stream().sorted(upsertOrder).toList();
  }

  /** Returns whether different values of a column are equally late. */
  boolean isAmbiguous(List<InternalRow> upserts) {
    return upserts.size() > 1
        && tracks.stream()
            .anyMatch(
                track -> {
                  InternalRow last = Collections.max(upserts, track.order());
                  return upserts.stream()
                      .anyMatch(
                          row ->
                              track.order().compare(row, last) == 0
                                  && !track.hasSameValues().test(row, last));
                });
  }
}
