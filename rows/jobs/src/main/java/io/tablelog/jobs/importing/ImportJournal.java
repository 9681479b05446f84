package io.tablelog.jobs.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.storage.ObjectInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.ZoneId;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local file with the descriptions that an unfinished import has computed. It only saves time: a
 * line that is damaged, or is about another definition or another version of a file, is not used.
 */
final class ImportJournal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ImportJournal.class);

  private final Path path;
  private final String definitionHash;
  private final Map<String, String> encodingsByKey = new HashMap<>();
  private Writer writer = Writer.nullWriter();

  ImportJournal(
      Path path, TableDefinition definition, String directory, @Nullable ZoneId timeZone) {
    this.path = path;
    this.definitionHash =
        hashText(
            TableDefinitionCodec.encodeDefinition(definition)
                    .toByteString()
                    .toString(StandardCharsets.ISO_8859_1)
                + directory
                + FileRules.REVISION
                + timeZone);
    try {
      Files.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
      writer = Files.newBufferedWriter(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      try (Stream<String> lines = Files.lines(path, StandardCharsets.ISO_8859_1)) {
        lines
            .map(line -> line.split(" "))
            .filter(parts -> parts.length == 3 && parts[2].equals(hashText(parts[0] + parts[1])))
            .forEach(parts -> encodingsByKey.put(parts[0], parts[1]));
      }
    } catch (IOException | UncheckedIOException e) {
      logFailure(path, e);
    }
  }

  static String hashText(String text) {
    return Hashing.murmur3_128().hashString(text, UTF_8).toString();
  }

  Optional<InspectedFile> findFile(ObjectInfo object) {
    return Optional.ofNullable(encodingsByKey.get(hashText(definitionHash + object)))
        .map(ImportJournal::decodeFile);
  }

  private static InspectedFile decodeFile(String encoding) {
    int separator = encoding.indexOf(':');
    Base64.Decoder decoder = Base64.getDecoder();
    return new InspectedFile(
        DataFile.fromBytes(decoder.decode(encoding.substring(0, separator))),
        new String(decoder.decode(encoding.substring(separator + 1)), UTF_8));
  }

  synchronized void recordFile(ObjectInfo object, InspectedFile inspected) {
    String key = hashText(definitionHash + object);
    Base64.Encoder encoder = Base64.getEncoder();
    String encoding =
        encoder.encodeToString(inspected.file().toBytes())
            + ":"
            + encoder.encodeToString(inspected.defects().getBytes(UTF_8));
    try {
      // The leading newline ends a line that a killed process left incomplete.
      writer.write("\n" + key + " " + encoding + " " + hashText(key + encoding));
    } catch (IOException e) {
      logFailure(path, e);
      close();
    }
  }

  /** Deletes the journal of a committed import. */
  static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      logFailure(path, e);
    }
  }

  @Override
  public synchronized void close() {
    try {
      writer.close();
    } catch (IOException e) {
      logFailure(path, e);
    }
    writer = Writer.nullWriter();
  }

  private static void logFailure(Path path, Exception failure) {
    LOG.warn("Continuing without the import journal {}: {}", path, failure.toString());
  }
}
