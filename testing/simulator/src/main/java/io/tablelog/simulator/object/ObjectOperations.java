package io.tablelog.simulator.object;

import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.BatchUpdates;
import io.tablelog.simulator.replication.Futures;
import io.tablelog.simulator.replication.InitialWrites;
import io.tablelog.simulator.replication.Registers;
import io.tablelog.simulator.replication.Update;
import io.tablelog.simulator.replication.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Linearizable operations on single objects, and their bulk forms. Thread-safe. */
public final class ObjectOperations {
  private final Registers registers;
  private final BatchUpdates batchUpdates;
  private final InitialWrites initialWrites;
  private final BlobStore blobStore;

  ObjectOperations(
      Registers registers,
      BatchUpdates batchUpdates,
      InitialWrites initialWrites,
      BlobStore blobStore) {
    this.batchUpdates = batchUpdates;
    this.registers = registers;
    this.initialWrites = initialWrites;
    this.blobStore = blobStore;
  }

  /** Reads an object; the future fails with {@code NoSuchKey} if it is absent. */
  public CompletableFuture<StoredObject> getObject(ObjectName name, boolean includesContent) {
    return registers
        .readValue(name.getRegisterKey(), includesContent)
        .thenApply(
            value ->
                StoredObject.decodeValue(value)
                    .orElseThrow(() -> Precondition.NONE.createFailure(name, value)));
  }

  /** Makes {@code name} refer to finished content, and returns the object as it was stored. */
  public CompletableFuture<StoredObject> putObject(
      ObjectName name, StoredObject object, Precondition precondition) {
    return updateObject(name, precondition::isSatisfied, object::replaceValue)
        .thenApply(
            update -> {
              if (!update.isApplied()) {
                blobStore.releaseBlobs(object.blobs());
                throw precondition.createFailure(name, update.previous());
              }
              return StoredObject.decodeValue(update.current()).orElseThrow();
            });
  }

  /** Deletes an object. The deletion of an absent key succeeds, and is recorded like any other. */
  public CompletableFuture<Void> deleteObject(ObjectName name, Precondition precondition) {
    return updateObject(
            name,
            value -> !value.isPresent() || precondition.isSatisfied(value),
            value -> value.withDeletion(System.currentTimeMillis()))
        .thenAccept(
            update -> {
              if (!update.isApplied()) {
                throw precondition.createFailure(name, update.previous());
              }
            });
  }

  /**
   * Deletes distinct objects unconditionally, each atomically. A failure may leave some deleted.
   */
  public CompletableFuture<Void> deleteObjects(List<ObjectName> names) {
    return batchUpdates
        .replaceValues(
            getRegisterKeys(names), value -> value.withDeletion(System.currentTimeMillis()))
        .thenAccept(updates -> updates.forEach(this::releaseReplacedContent));
  }

  /** Creates an empty object for each key that was never written or deleted. */
  public CompletableFuture<?> createEmptyObjects(List<ObjectName> names) {
    StoredObject empty = StoredObject.createEmpty(Map.of());
    Function<Value, Optional<Value>> create =
        value -> value.version() == 0 ? Optional.of(empty.replaceValue(value)) : Optional.empty();
    return initialWrites
        .createValues(getRegisterKeys(names), empty.encodeMetadata())
        .thenCompose(
            refusedKeys ->
                Futures.collectResults(
                    refusedKeys.stream().map(key -> registers.updateValue(key, create)).toList()));
  }

  /** Returns the keys of those objects that do not exist, in order. */
  public CompletableFuture<List<String>> findMissingKeys(List<ObjectName> names) {
    return registers
        .readValues(getRegisterKeys(names))
        .thenApply(
            values ->
                IntStream.range(0, names.size())
                    .filter(index -> !values.get(index).isPresent())
                    .mapToObj(index -> names.get(index).key())
                    .toList());
  }

  /** Replaces a value that satisfies {@code condition}, and frees the content that it had. */
  CompletableFuture<Update> updateObject(
      ObjectName name, Predicate<Value> condition, UnaryOperator<Value> change) {
    return registers
        .updateValue(
            name.getRegisterKey(), value -> Optional.of(value).filter(condition).map(change))
        .thenApply(
            update -> {
              releaseReplacedContent(update);
              return update;
            });
  }

  private void releaseReplacedContent(Update update) {
    if (update.isApplied()) {
      StoredObject.decodeValue(update.previous())
          .ifPresent(previous -> blobStore.releaseBlobs(previous.blobs()));
    }
  }

  private static List<Key> getRegisterKeys(List<ObjectName> names) {
    return names.stream().map(ObjectName::getRegisterKey).toList();
  }
}
