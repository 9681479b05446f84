package io.tablelog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that every {@link ObjectStore} must have. */
public abstract class ObjectStoreContract {
  @TempDir protected Path temporaryDirectory;
  protected ObjectStore store;

  /** Creates an empty store. */
  protected abstract ObjectStore createStore();

  @BeforeEach
  void openStore() {
    store = createStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void listsDirectoriesWhateverNamesAreExpected() {
    List<String> names = List.of("a", "t1899", "t1900", "t1900-x", "t2800", "z");
    names.forEach(name -> store.putObject("w/" + name + "/object", new byte[0]).join());
    List<String> expectedNames =
        IntStream.range(1000, 3000).mapToObj(index -> "t" + index).toList();

    assertThat(store.listDirectories("w", expectedNames).join()).isEqualTo(names);
  }

  @Test
  void reportsAbsentObject() {
    assertThat(store.getObject("a/b").join()).isEmpty();
    assertThat(store.headObject("a/b").join()).isEmpty();
    assertThat(getFailure(store.getRange("a/b", 0, 1))).isInstanceOf(ObjectNotFoundException.class);
    assertThat(getFailure(store.downloadFile("a/b", temporaryDirectory.resolve("target"))))
        .isInstanceOf(ObjectNotFoundException.class);
    assertThat(temporaryDirectory.resolve("target")).doesNotExist();
    assertThat(store.listObjects("", "").join()).isEqualTo(new ListPage(List.of(), false));
    assertThat(store.listDirectories("").join()).isEmpty();
  }

  @Test
  void reportsDirectoriesAndDescendantsOfObjectsAsAbsent() {
    putText("a/b", "x");
    assertThat(store.getObject("a").join()).isEmpty();
    assertThat(store.getObject("a/b/c").join()).isEmpty();
    store.deleteObjects(List.of("a", "a/b/c")).join();
    assertThat(getText("a/b")).isEqualTo("x");
  }

  @Test
  void replacesObjectAndReportsItsAttributes() {
    Instant startTime = Instant.now().minusSeconds(2);
    putText("a/b", "first");
    putText("a/b", "second");
    StoredObject object = store.getObject("a/b").join().orElseThrow();
    assertThat(object.bytes()).asString(UTF_8).isEqualTo("second");
    assertThat(object.lastModified()).isBetween(startTime, Instant.now().plusSeconds(2));
    assertThat(store.headObject("a/b").join())
        .contains(new ObjectInfo("a/b", 6, object.lastModified()));
  }

  @Test
  void storesEmptyObject() {
    assertThat(store.createIfAbsent("empty", new byte[0]).join()).isEqualTo(CreateResult.CREATED);
    assertThat(getText("empty")).isEmpty();
    assertThat(store.getRange("empty", 0, 5).join()).isEmpty();
  }

  @Test
  void truncatesRangeAtEndOfObject() {
    putText("digits", "0123456789");
    assertThat(store.getRange("digits", 2, 3).join()).asString(UTF_8).isEqualTo("234");
    assertThat(store.getRange("digits", 8, 5).join()).asString(UTF_8).isEqualTo("89");
    assertThat(store.getRange("digits", 10, 5).join()).isEmpty();
    assertThat(store.getRange("digits", 3, 0).join()).isEmpty();
    assertThat(getFailure(store.getRange("digits", -1, 1)).isRetryable()).isFalse();
  }

  @Test
  void createsKeyOnceUnderContention() {
    for (int round = 0; round < 20; round++) {
      String key = "log/" + round;
      List<CompletableFuture<CreateResult>> attempts =
          IntStream.range(0, 8)
              .mapToObj(index -> store.createIfAbsent(key, ("writer " + index).getBytes(UTF_8)))
              .toList();
      List<CreateResult> results = attempts.stream().map(CompletableFuture::join).toList();
      assertThat(results).containsOnlyOnce(CreateResult.CREATED);
      assertThat(getText(key)).isEqualTo("writer " + results.indexOf(CreateResult.CREATED));
      assertThat(store.createIfAbsent(key, new byte[1]).join())
          .isEqualTo(CreateResult.ALREADY_EXISTS);
    }
  }

  @Test
  void replacesOneVersionOnceUnderContention() {
    putText("a/b", "initial");
    for (int round = 0; round < 20; round++) {
      String etag = getEtag("a/b");
      String prefix = "round " + round + ", writer ";
      List<CompletableFuture<Boolean>> attempts =
          IntStream.range(0, 8)
              .mapToObj(
                  index -> store.replaceIfMatch("a/b", (prefix + index).getBytes(UTF_8), etag))
              .toList();
      List<Boolean> results = attempts.stream().map(CompletableFuture::join).toList();
      assertThat(results).containsOnlyOnce(true);
      assertThat(store.replaceIfMatch("a/b", new byte[1], etag).join()).isFalse();
      assertThat(getText("a/b")).isEqualTo(prefix + results.indexOf(true));
    }
  }

  @Test
  protected void doesNotRecreateDeletedObjectByConditionalReplace() {
    putText("a/b", "x");
    String etag = getEtag("a/b");
    store.deleteObjects(List.of("a/b")).join();
    assertThat(store.replaceIfMatch("a/b", new byte[1], etag).join()).isFalse();
    assertThat(store.getObject("a/b").join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 17 << 20})
  void transfersFile(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    Path target = Files.writeString(temporaryDirectory.resolve("target"), "previous content");
    store.uploadFile("data/file", Files.write(temporaryDirectory.resolve("source"), bytes)).join();
    store.downloadFile("data/file", target).join();
    assertThat(Files.mismatch(target, temporaryDirectory.resolve("source"))).isEqualTo(-1);
  }

  @Test
  void failsPermanentlyForMissingLocalPath() {
    Path missingPath = temporaryDirectory.resolve("missing/file");
    assertThat(getFailure(store.uploadFile("key", missingPath)).isRetryable()).isFalse();
    assertThat(store.getObject("key").join()).isEmpty();
    putText("key", "x");
    assertThat(getFailure(store.downloadFile("key", missingPath)))
        .isNotInstanceOf(ObjectNotFoundException.class);
  }

  @Test
  void listsKeysInByteOrder() {
    List<String> keys = List.of("a-b", "a.b/c", "a/b/c", "a/c", "a0", "b");
    keys.forEach(key -> putText(key, key));
    for (int index = 0; index < keys.size(); index++) {
      assertThat(listKeys("", keys.get(index))).isEqualTo(keys.subList(index + 1, keys.size()));
    }
    assertThat(listKeys("a", "")).isEqualTo(keys.subList(0, 5));
    assertThat(listKeys("a/", "")).containsExactly("a/b/c", "a/c");
    assertThat(listKeys("a/", "a/b")).containsExactly("a/b/c", "a/c");
    assertThat(store.listObjects("a/c", "").join().objects().get(0).byteCount()).isEqualTo(3);
    assertThat(store.listDirectories("").join()).containsExactly("a", "a.b");
    assertThat(store.listDirectories("a").join()).containsExactly("b");
    assertThat(store.listDirectories("a/").join()).containsExactly("b");
  }

  @Test
  void listsAndDeletesMoreThanOnePage() {
    List<String> keys = IntStream.range(0, 1100).mapToObj("data/%04d/file"::formatted).toList();
    for (int start = 0; start < keys.size(); start += 100) {
      keys.subList(start, start + 100).stream()
          .map(key -> store.putObject(key, new byte[0]))
          .toList()
          .forEach(CompletableFuture::join);
    }
    putText("other", "x");
    assertThat(store.listObjects("data/", "").join().truncated()).isTrue();
    assertThat(listKeys("data/", "")).isEqualTo(keys);
    assertThat(store.listDirectories("data").join()).hasSameSizeAs(keys);
    store.deleteObjects(keys).join();
    store.deleteObjects(List.of("absent")).join();
    store.deleteObjects(List.of()).join();
    assertThat(listKeys("", "")).containsExactly("other");
    assertThat(store.listDirectories("").join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b+c", "100%2F", "q?x=1&y#z", "<tag>'\"", "\u00e9\ud83d\ude00", "..a"})
  void preservesSpecialCharacters(String name) {
    String key = name + "/" + name;
    putText(key, name);
    assertThat(getText(key)).isEqualTo(name);
    assertThat(listKeys(name, "")).containsExactly(key);
    assertThat(store.listDirectories("").join()).containsExactly(name);
    assertThat(store.getLocation(key)).isEqualTo(store.getLocation("") + key);
    store.deleteObjects(List.of(key)).join();
    assertThat(store.getObject(key).join()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../a", "a/../../b", "/a", "a//b", "a/", "a/./b", "a\nb"})
  void rejectsInvalidKey(String key) {
    for (CompletableFuture<?> future :
        List.of(
            store.getObject(key),
            store.headObject(key),
            store.putObject(key, new byte[1]),
            store.createIfAbsent(key, new byte[1]),
            store.deleteObjects(List.of(key)),
            store.listObjects("../" + key, ""))) {
      assertThat(getFailure(future)).hasMessageContaining("Invalid object key");
    }
  }

  protected static StorageException getFailure(CompletableFuture<?> future) {
    Throwable thrown = catchThrowable(future::join);
    assertThat(thrown).cause().isInstanceOf(StorageException.class);
    return (StorageException) thrown.getCause();
  }

  protected void putText(String key, String text) {
    store.putObject(key, text.getBytes(UTF_8)).join();
  }

  protected String getText(String key) {
    return new String(store.getObject(key).join().orElseThrow().bytes(), UTF_8);
  }

  private String getEtag(String key) {
    return store.getObject(key).join().orElseThrow().etag();
  }

  private List<String> listKeys(String prefix, String startAfter) {
    List<String> keys = new ArrayList<>();
    ListPage page;
    do {
      page =
          store.listObjects(prefix, keys.isEmpty() ? startAfter : keys.get(keys.size() - 1)).join();
      page.objects().forEach(object -> keys.add(object.key()));
    } while (page.truncated());
    return keys;
  }

  @Test
  void uploadsAFileOnlyIfTheEtagMatches() throws Exception {
    Path large = Files.write(temporaryDirectory.resolve("large"), new byte[9 << 20]);
    Path small = Files.write(temporaryDirectory.resolve("small"), new byte[1]);
    assertThat(store.uploadFileIfMatch("key", small, store.findEtag("key").join()).join()).isTrue();
    Optional<String> etag = store.findEtag("key").join();
    assertThat(store.uploadFileIfMatch("key", large, etag).join()).isTrue();
    assertThat(store.uploadFileIfMatch("key", small, etag).join()).isFalse();
    assertThat(store.uploadFileIfMatch("key", small, Optional.empty()).join()).isFalse();
    assertThat(store.headObject("key").join().orElseThrow().byteCount()).isEqualTo(9 << 20);
  }
}
