package dev.deltaforge.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedPagesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern TOKEN =
      Pattern.compile("csrf-token\" content=\"[0-9a-f]+|data-nonce-\\d+=[\\w-]+ ");

  @Test
  void copiesOfSavedPagesKeepTheirMarkupAndLinkToTheirOwnSite(@TempDir Path folder)
      throws IOException {
    String body = "<P>\"Ü\\\u0001\t\r\n<a href='https://%s/next'><a href='//other.org/'>";
    Files.writeString(folder.resolve("a.html"), body.formatted("saved.example"));
    Corpus corpus = new Corpus(60, 2, List.of(), SavedPages.profileOf(folder));

    assertThat(replay(corpus, "noisyx3,storm:100x3,recrawl"))
        .allSatisfy(
            (url, html) ->
                assertThat(TOKEN.matcher(html).replaceAll(""))
                    .startsWith(body.formatted(url.split("/")[2])))
        .anySatisfy((url, html) -> assertThat(html).containsPattern(TOKEN))
        .anySatisfy((url, html) -> assertThat(html).endsWith("</p>"))
        .anySatisfy((url, html) -> assertThat(html).endsWith("</a> "));
  }

  /** Applies the batch of each load, checks that they add up, and returns the pages. */
  private static Map<String, String> replay(Corpus first, String loads) throws IOException {
    Corpus corpus = first;
    Map<String, String> pages = pagesOf(corpus);
    for (Load load : Load.parse(loads)) {
      corpus = corpus.then(load);
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      Batch.Size size = corpus.lastBatch().write(Shard.ALL, lines);

      assertThat(apply(lines.toString(UTF_8), pages))
          .as("changes of " + load)
          .isEqualTo(size.changed());
      assertThat(lines.size()).isEqualTo(size.bytes());
    }
    assertThat(pages).isEqualTo(pagesOf(corpus));
    return pages;
  }

  private static Map<String, String> pagesOf(Corpus corpus) throws IOException {
    Map<String, String> pages = new HashMap<>();
    apply(text(corpus.crawl()), pages);
    return pages;
  }

  /** Applies lines to a table of pages, and returns how many of them changed it. */
  private static long apply(String lines, Map<String, String> pages) throws IOException {
    long changed = 0;
    for (String line : lines.lines().toList()) {
      JsonNode page = JSON.readTree(line);
      String url = page.get("url").asText();
      String html = page.has("deleted") ? null : page.get("html").asText();
      String old = html == null ? pages.remove(url) : pages.put(url, html);
      changed += Objects.equals(old, html) ? 0 : 1;
    }
    return changed;
  }

  private static String text(Batch batch) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    batch.write(Shard.ALL, lines);
    return lines.toString(UTF_8);
  }
}
