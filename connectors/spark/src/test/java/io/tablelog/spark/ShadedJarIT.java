package io.tablelog.spark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class ShadedJarIT {
  private static final Pattern UNRELOCATED_TYPE =
      Pattern.compile("L(com/google|com/github/benmanes|io/grpc|software/amazon)/");

  @Test
  void containsNoUnrelocatedHttpClient() throws IOException {
    try (ZipFile jar = new ZipFile("target/tablelog-spark.jar")) {
      assertThat(jar.stream().map(ZipEntry::getName))
          .noneMatch(name -> name.matches("(org/apache/(hc|http)|io/netty)/.*\\.class"));
    }
  }

  /** An executor cannot deserialize a lambda whose stored signature differs from its real one. */
  @Test
  void relocatesTheSignaturesOfSerializableLambdas() throws IOException {
    Map<String, Boolean> isRelocatedByClass = new TreeMap<>();
    try (ZipFile jar = new ZipFile("target/tablelog-spark.jar")) {
      for (ZipEntry entry : Collections.list(jar.entries())) {
        String content = new String(jar.getInputStream(entry).readAllBytes(), ISO_8859_1);
        if (content.contains("$deserializeLambda$") && !entry.getName().contains("/shaded/")) {
          isRelocatedByClass.put(entry.getName(), !UNRELOCATED_TYPE.matcher(content).find());
        }
      }
    }
    assertThat(isRelocatedByClass).isNotEmpty().doesNotContainValue(false);
  }
}
