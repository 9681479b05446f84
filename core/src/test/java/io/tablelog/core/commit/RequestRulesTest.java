package io.tablelog.core.commit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.CommitRequest;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that the client library never sends, in Protobuf's text format. */
class RequestRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record {entry {data {}}} | writerId must not be empty
          record {entry {batch {writer_id: $long} data {}}} | writerId has 1025 characters
          record {entry {$batch source_id: $long data {}}} | sourceId has 1025 characters
          record {entry {$batch principal: $long data {}}} | principal has 1025 characters
          record {entry {$batch data {import_location: $long}}} | importLocation has 1025 characters
          record {entry {$batch data {kind: IMPORT import_location: 'data/1'}}} | absolute path
          record {entry {$batch data {kind: COMPACTION removed {row_count: 1}}}} | keep all rows
          record {entry {$batch data {added {file_count: 20000001}}}} | the limit is 20000000
          record {entry {$batch data {added {parts {key: 'data/1/1/a'}}}}} | not of the form metadata/
          record {entry {$batch data {}}} alteration {} | under its own lease
          record {entry {$batch data {kind: RESTORE transaction_lease_id: 1}}} alteration {} | Only a write
          record {entry {batch {writer_id: 'w' incarnation: 1} data {transaction_lease_id: 1}}} creation {} | incarnation=0
          record {entry {$batch data {transaction_lease_id: 1 removed {file_count: 1}}}} creation {} | cannot remove files
          record {upgrade_format {version: 1}} | formatVersion=1
          record {upgrade_format {version: 2 writer_features: 'unknown'}} | writerFeatures=[unknown]
          """)
  void rejectsMalformedRequest(String text, String expectedMessage) throws IOException {
    CommitRequest request = parseRequest(text);
    assertThatThrownBy(() -> RequestValidator.validateRequest(request))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record {entry {data {kind: RESTORE}}}",
        "record {entry {data {}}} alteration {}",
        "record {entry {data {}}} creation {}",
        "record {close_lease {expired_renewal_count: 0}}"
      })
  void rejectsMoreThanAnAppendFromAClientOfFormatVersion1(String text) throws IOException {
    CommitRequest request = parseRequest(text + " capabilities {}");
    assertThatThrownBy(() -> FormatRules.checkClient(request, TableFormats.CURRENT))
        .hasMessageContaining("upgrade Tablelog on the client");
  }

  private static CommitRequest parseRequest(String text) throws IOException {
    return TextFormat.parse(
        text.replace("$batch", "batch {writer_id: 'w'}")
            .replace("$long", "'" + "x".repeat(1025) + "'"),
        CommitRequest.class);
  }
}
