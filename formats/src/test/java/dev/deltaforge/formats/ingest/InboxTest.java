package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static dev.deltaforge.errors.ErrorCode.BAD_USAGE;
import static dev.deltaforge.errors.ErrorCode.ID_REUSED;
import static dev.deltaforge.formats.ingest.Site.delete;
import static dev.deltaforge.formats.ingest.Site.page;
import static dev.deltaforge.formats.ingest.Site.pages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.model.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest extends SiteTest {
  private static final String HTML = "<p>\\u00e9</p>".repeat(100);

  @ParameterizedTest
  @ValueSource(strings = {"a.jsonl", "a.jsonl.gz", "deep/a.jsonl.zst"})
  void filesAreTakenOverWithoutASecondCopyOfTheirBodies(String name) throws IOException {
    site.file("before", pages(0, 4000, HTML));
    site.submit("before");
    Map<String, String> expected = site.publish();
    site.file("other", pages(0, 4000, "other"));
    site.submit("other");
    site.publish();
    String lines =
        pages(0, 2000, HTML) + "\r\n" + delete(7) + page(8, "new") + pages(9, 3999, HTML);
    Path file = site.file("store/inbox/crawl/" + name, lines + page(3999, "last").strip());
    Object inode = Files.getAttribute(file, "unix:ino");

    site.submit("store/inbox/crawl");

    Path store = site.folder.resolve("store");
    Part part = site.lastBatch().parts().get(0);
    assertThat(store.resolve("inbox")).isEmptyDirectory();
    assertThat(Files.getAttribute(store.resolve(part.original().file()), "unix:ino"))
        .isEqualTo(inode);
    assertThat(Files.size(store.resolve(part.bodies().file()))).isLessThan(lines.length() / 10);
    expected.remove("7");
    expected.putAll(Map.of("8", "new", "3999", "last"));
    assertThat(site.publish()).isEqualTo(expected);
    assertThat(site.uploads()).isEmpty();
  }

  @Test
  void ofAnArchiveThatIsMostlyUnchangedARunReadsOnlyCopiesOfTheChanges() throws IOException {
    site.file("before", pages(0, 4000, HTML));
    site.submit("before");
    Map<String, String> expected = site.publish();
    site.file("store/inbox/crawl/a.jsonl.gz", pages(0, 4000, HTML) + page(8, "new"));

    site.submit("store/inbox/crawl");

    Part part = site.lastBatch().parts().get(0);
    assertThat(part.original()).isNull();
    assertThat(part.wholeLines()).isEqualTo(1);
    expected.put("8", "new");
    assertThat(site.publish()).isEqualTo(expected);
    assertThat(site.uploads()).isEmpty();
    assertThat(site.folder.resolve("store/inbox")).isEmptyDirectory();
  }

  @Test
  void refusedFilesStayInTheInbox() throws IOException {
    Submission same = Submission.fresh();
    site.file("first", page("a", "b"));
    Path bad = site.file("store/inbox/bad", "{");
    Path other = site.file("store/inbox/other", page("a", "c"));
    site.submit(same, "first");

    assertRefused(() -> site.submit("store/inbox/other", "store/inbox/bad"), BAD_INPUT);
    assertRefused(() -> site.submit(same, "store/inbox/other"), ID_REUSED);
    assertRefused(() -> site.submit("store/inbox"), BAD_USAGE, "inside the inbox");

    assertThat(bad).exists();
    assertThat(other).content().isEqualTo(page("a", "c"));
  }

  @Test
  void fileBehindALinkIsCopied() throws IOException {
    Path outside = site.file("outside", page("a", "b"));
    Path crawl = Files.createDirectory(site.folder.resolve("store/inbox/crawl"));
    Files.createSymbolicLink(crawl.resolve("link"), outside);

    site.submit("store/inbox/crawl");
    Files.delete(outside);

    assertThat(site.publish()).containsExactly(entry("a", "b"));
  }

  @Test
  void fileThatIsAlteredAfterwardsStopsTheRun() throws IOException {
    site.file("store/inbox/a", page("a", "good"));
    site.submit("store/inbox/a");
    String kept = site.lastBatch().parts().get(0).original().file();
    site.file("store/" + kept, page("a", "evil"));

    assertThatThrownBy(site::publish).hasMessageContainingAll(kept, "not what was accepted");
  }
}
