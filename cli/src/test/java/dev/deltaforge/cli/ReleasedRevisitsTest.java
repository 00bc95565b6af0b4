package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InternetDomainName;
import dev.deltaforge.examples.webindex.WebIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crawler goes on deduplicating against the four fetches that it sent to an earlier release. */
class ReleasedRevisitsTest {
  @TempDir Path folder;
  private ReleasedStore store;

  @BeforeAll
  static void installJobs(@TempDir Path home) throws IOException {
    Jars.copy(home.resolve("lib/jobs"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    System.setProperty("deltaforge.home", home.toString());
  }

  @AfterAll
  static void removeJobs() {
    System.clearProperty("deltaforge.home");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pagesWithoutDigestsStayAndAreNamedUntilTheyAreFetchedAgain(int format) throws IOException {
    open(format);

    Path revisits = file(fetches("revisit", 2));
    run("submit", store.path(), revisits).failed(2, "--skip-revisits");
    assertThat(
            json("submit", store.path(), revisits, "--skip-revisits").at("/refetch/count").asInt())
        .isEqualTo(4);
    assertThat(changedRecords()).isZero();

    json("submit", store.path(), file(fetches("response", 3)));
    assertThat(json("submit", store.path(), file(fetches("revisit", 4))).has("refetch")).isFalse();
  }

  @Test
  void theDigestsOfFormat5StillCount() throws IOException {
    open(5);
    String revisit = lastOf(fetches("revisit", 3));

    run("submit", store.path(), file(revisit.replaceAll("sha1:....", "sha1:AAAA")))
        .failed(2, "--skip-revisits");
    assertThat(json("submit", store.path(), file(revisit)).has("refetch")).isFalse();

    json("submit", store.path(), file(lastOf(fetches("response", 2)).replace("200 OK", "404 No")));
    assertThat(changedRecords()).isZero();
  }

  private void open(int format) throws IOException {
    store = ReleasedStore.unpack(format, "crawl", folder);
    json("run", store.path());
  }

  private int changedRecords() {
    return json("run", store.path()).get("changed_records").asInt();
  }

  private String fetches(String type, int day) throws IOException {
    return Files.readString(store.file("fetched.warc"), ISO_8859_1)
        .replace("WARC-Type: response", "WARC-Type: " + type)
        .replace("2024-03-01", "2025-01-0" + day);
  }

  private static String lastOf(String archive) {
    return archive.substring(archive.lastIndexOf("WARC/1.1"));
  }

  private Path file(String archive) throws IOException {
    return Files.writeString(folder.resolve("crawl.warc"), archive, ISO_8859_1);
  }
}
