package io.tablelog.architecture;

import static io.tablelog.architecture.Modules.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the relative links of the Markdown files name existing files and headings. */
class MarkdownLinksTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("\\]\\((?!\\w+:)([^)#\\s]*)(?:#([^)\\s]*))?\\)");

  @Test
  void resolvesEveryRelativeLink() throws IOException {
    List<Path> pages = new ArrayList<>(listPages(REPOSITORY, 1));
    for (String directory : List.of("docs", "experiments", "journal")) {
      pages.addAll(listPages(REPOSITORY.resolve(directory), 3));
    }
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      findBrokenLinks(page).forEach(link -> brokenLinks.add(page + ": " + link));
    }

    assertThat(pages).contains(REPOSITORY.resolve("docs/reference/cli.md"));
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void reportsMissingFileAndMissingHeading(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            """
            # A `row_id`, twice
            # A `row_id`, twice
            ```sh
            # Comment
            ```
            [1](#a-row_id-twice) [2](page.md#a-row_id-twice-1) [3](#comment) [4](absent.md) `[5](x)`
            """);

    assertThat(findBrokenLinks(page)).containsExactly("](#comment)", "](absent.md)");
  }

  private static List<Path> listPages(Path directory, int maxDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, maxDepth)) {
      return paths.filter(path -> path.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> findBrokenLinks(Path page) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    String text = CODE_SPAN.matcher(readProse(page)).replaceAll("");
    for (MatchResult link : RELATIVE_LINK.matcher(text).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      String anchor = link.group(2);
      if (!Files.exists(target) || (anchor != null && !readAnchors(target).contains(anchor))) {
        brokenLinks.add(link.group());
      }
    }
    return brokenLinks;
  }

  /** Returns the anchors that GitHub gives to the headings of {@code page}. */
  private static Set<String> readAnchors(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    for (MatchResult heading : HEADING.matcher(readProse(page)).results().toList()) {
      String anchor =
          heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
      int repeatCount = 0;
      while (!anchors.add(repeatCount == 0 ? anchor : anchor + "-" + repeatCount)) {
        repeatCount++;
      }
    }
    return anchors;
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}
