package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static dev.deltaforge.errors.ErrorCode.BAD_USAGE;
import static dev.deltaforge.errors.ErrorCode.ID_REUSED;
import static dev.deltaforge.errors.ErrorCode.NOT_FOUND;
import static dev.deltaforge.formats.ingest.Site.delete;
import static dev.deltaforge.formats.ingest.Site.gzip;
import static dev.deltaforge.formats.ingest.Site.page;
import static dev.deltaforge.formats.ingest.Site.pages;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest extends SiteTest {
  private static final String KILOBYTE = "<p>é</p>".repeat(100);

  @Test
  void twoDotsAfterALinkLeadWhereTheSystemSays() throws IOException {
    site.file("part", Site.page("here", ""));
    Path there = site.file("days/part", Site.page("there", ""));
    Path link =
        Files.createSymbolicLink(
            site.folder.resolve("current"), Files.createDirectory(there.resolveSibling("monday")));

    site.submit("part", "current/../part");

    assertThat(site.publish()).containsOnlyKeys("here", "there");
    try (Storage storage = new LocalStorage(link.resolve("../new/../store"))) {
      assertThat(storage.location()).endsWith("/days/store");
    }
  }

  @Test
  void twoDotsAfterALinkThatLeadsNowhereNameNoOtherStore() throws IOException {
    Path link = Files.createSymbolicLink(site.folder.resolve("bin"), Path.of("unmounted/bin"));

    assertRefused(() -> new LocalStorage(link.resolve("../store")), BAD_USAGE, "leads nowhere");
  }

  @Test
  void aTableWhoseLogNamesItsFilesIsRefused() throws IOException {
    site.file("lake/delta/part", Site.page("a", ""));
    site.file("lake/delta/_delta_log/0.json", "{}");
    site.file("store/inbox/hudi/part", Site.page("b", ""));
    site.file("store/inbox/hudi/.hoodie/hoodie.properties", "");

    assertRefused(() -> site.submit("lake"), BAD_USAGE, "_delta_log");
    assertRefused(() -> site.submit("store/inbox/hudi"), BAD_USAGE, ".hoodie");
    site.submit(Submission.fresh().ignoringTableLog(), "lake/delta/part");
    assertThat(site.publish()).containsOnlyKeys("a");
  }

  @ParameterizedTest
  @CsvSource({
    "part, _delta_log/0.json",
    "Xq/part, _delta_log/0.json",
    "part, _spark_metadata/0",
    "2027/01/part, .hoodie/hoodie.properties",
    "data/0101/0110/part, metadata/v2.metadata.json"
  })
  void soIsAFileOfOneHoweverItIsNamed(String file, String log) throws IOException {
    for (String table : List.of("t/", "store/inbox/t/")) {
      site.file(table + log, "{}");
      Path part = site.file(table + file, Site.page("a", ""));
      Path link = Files.createSymbolicLink(site.folder.resolve("link" + table.length()), part);

      for (Path name : List.of(part, part.getParent(), link)) {
        assertRefused(() -> site.submit(name.toString()), BAD_USAGE, "--ignore-table-log");
      }
      site.submit(Submission.fresh().ignoringTableLog(), table + file);
    }
  }

  @Test
  void soIsAPartOfOne() throws IOException {
    for (String root : List.of("", "store/inbox/")) {
      site.file(root + "delta/day=1/hour=2/part", Site.page("a", ""));
      site.file(root + "delta/_delta_log/0.json", "{}");
      site.file(root + "iceberg/data/day=1/part", Site.page("a", ""));
      site.file(
          root + "iceberg/metadata/00001-5f1c2a9e-0b1d-4c3e-8a7f-0123456789ab.metadata.json", "{}");
      site.file(root + "plain/data/day=1/part", Site.page("b", ""));
      site.file(root + "plain/metadata/notes.json", "{}");
      site.file(root + "plain/metadata/part.metadata.json", "{}");
      site.file(root + "hudi/2027/01/part", Site.page("a", ""));
      site.file(root + "hudi/2027/01/.hoodie_partition_metadata", "");

      assertRefused(() -> site.submit(root + "delta/day=1"), BAD_USAGE, "_delta_log");
      assertRefused(() -> site.submit(root + "delta/day=1/hour=2"), BAD_USAGE, "_delta_log");
      assertRefused(() -> site.submit(root + "iceberg/data"), BAD_USAGE, "metadata");
      assertRefused(() -> site.submit(root + "iceberg/data/day=1"), BAD_USAGE, "metadata");
      assertRefused(() -> site.submit(root + "hudi/2027"), BAD_USAGE, ".hoodie");
      site.submit(root + "plain/data");
    }
    assertThat(site.publish()).containsOnlyKeys("b");
  }

  @Test
  void lastLineWinsAcrossFilesInTheByteOrderOfTheirNames() throws IOException {
    site.file("in/B.jsonl", page("a", "first") + page("b", "first") + page("c", "first"));
    site.file("in/a/deep.jsonl.zst", page("a", "second") + delete("b") + delete("absent"));
    site.file("in/b.jsonl.gz", gzip(page("a", "third") + "{\"url\":", "", "\"d\",\"html\":\"\"}"));
    site.file(
        "in/c.jsonl", "\r\n \n" + page("c", "x").strip() + "\r\n" + page("c", "last").strip());
    site.file("in/_SUCCESS", "no lines");
    site.file("in/.c.jsonl.crc", "no lines");

    site.submit("in/c.jsonl", "in");

    assertThat(site.publish()).isEqualTo(Map.of("a", "third", "c", "last", "d", ""));
  }

  @Test
  void fileOrBatchMayHaveNoLines() throws IOException {
    site.file("in/a.jsonl", "");
    site.file("in/b.jsonl.gz", "");
    site.file("in/c.jsonl.zst", "\n");
    Files.createDirectory(site.folder.resolve("nothing"));

    assertThat(site.submit("in").inputVersion()).isEqualTo(1);
    assertThat(site.submit("nothing").inputVersion()).isEqualTo(2);
    assertThat(site.publish()).isEmpty();
  }

  @Test
  void contentIsTheSameHoweverTheLinesAreCutAndCompressed() throws IOException {
    Submission same = Submission.fresh().withId("same");
    site.file("whole.jsonl", pages(0, 6000, KILOBYTE));
    site.file("cut/1.jsonl.gz", pages(0, 7, KILOBYTE).replace("{", "{\"at\":1, "));
    site.file("cut/2.jsonl.zst", pages(7, 6000, KILOBYTE).replace("é", "\\u00e9"));
    site.file("swapped.jsonl", pages(7, 6000, KILOBYTE) + pages(0, 7, KILOBYTE));

    assertThat(site.submit(same, "whole.jsonl").duplicate()).isFalse();
    assertThat(site.lastBatch().parts()).hasSizeGreaterThan(2);
    assertThat(site.submit(same, "cut")).isEqualTo(new Submitted(1, true, 0));
    assertRefused(() -> site.submit(same, "swapped.jsonl"), ID_REUSED);
    assertRefused(() -> site.submit(same.withKind(Kind.SNAPSHOT), "cut"), ID_REUSED);
    assertThat(site.publish()).hasSize(6000).containsEntry("5999", KILOBYTE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"html":"x"}                  | has no "url" field
          {"url":"a","deleted":"true"}  | has a field "deleted" that is not true or false
          {"url":"a","html":"","deleted":1} | has a field "deleted" that is not true or false
          {"url":"a","deleted":null}    | has no "html" field
          {"url":"a","html":null}       | has a field "html" that is not a string
          {"url":"a b","deleted":true}  | fails the job's check: no spaces
          {"url":"a","html":""}{}       | expected the end of the line, but found '{'
          ["a"]                         | is not a JSON object
          {"url":"a","html":"           | it ends inside a string
          """)
  void firstBadLineIsNamed(String line, String problem) throws IOException {
    site.file("in/1.jsonl", pages(0, 10, ""));
    site.file(
        "in/2.jsonl", pages(0, 3000, KILOBYTE) + "\n" + line + "\n" + "worse\n".repeat(500_000));
    site.file("in/3.jsonl", "found sooner");

    assertRefused(() -> site.submit("in"), BAD_INPUT, "line 3002 of", "2.jsonl", problem);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.jsonl.gz", "a.jsonl.zst"})
  void archiveThatIsCutOrFollowedByGarbageIsRefused(String name) throws IOException {
    byte[] member = Files.readAllBytes(site.file(name, page("a", "b")));
    byte[] two = Arrays.copyOf(member, 2 * member.length + 1);
    System.arraycopy(member, 0, two, member.length, member.length);

    for (int length = 1; length <= two.length; length++) {
      site.file(name, Arrays.copyOf(two, length));
      if (length % member.length == 0) {
        assertThat(site.submit(name).duplicate()).isFalse();
      } else {
        assertRefused(() -> site.submit(name), BAD_INPUT, name, "cannot be read");
      }
    }
  }

  @Test
  void gzipIsHeldToItsChecksumAndItsName() throws IOException {
    byte[] compressed = gzip(page("a", "b"));
    compressed[compressed.length - 6] ^= 1;
    site.file("flipped.gz", compressed);
    site.file("plain.gz", page("a", "b").getBytes(UTF_8));

    assertRefused(() -> site.submit("flipped.gz"), BAD_INPUT, "checksum");
    assertRefused(() -> site.submit("plain.gz"), BAD_INPUT, "line 1", "not gzip");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 32, 64, 128})
  void gzipWithAReservedFlagOrAWrongHeaderChecksumIsRefused(int flag) throws IOException {
    byte[] plain = gzip(page("a", "b"));
    plain[3] = (byte) flag;
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.write(plain, 0, 10);
    compressed.write(new byte[flag == 2 ? 2 : 0]);
    compressed.write(plain, 10, plain.length - 10);
    site.file("a.gz", compressed.toByteArray());

    assertRefused(() -> site.submit("a.gz"), BAD_INPUT, "header is corrupt");
  }

  /** The header is changed after the check, as if an older release had accepted it so. */
  @Test
  void anAcceptedArchiveIsPublishedWhateverItsHeaderSays() throws IOException {
    site.file("store/inbox/a.gz", page("a", "b"));
    site.submit("store/inbox/a.gz");
    Path kept =
        site.folder.resolve("store").resolve(site.lastBatch().parts().get(0).original().file());
    byte[] compressed = Files.readAllBytes(kept);
    compressed[3] = 32;
    Files.write(kept, compressed);

    assertThat(site.publish()).containsExactly(entry("a", "b"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a.gz", "a.zst", "a.warc", "a.warc.gz", "a.parquet", "a.GZ", "a.warc.gz.open"})
  void archiveThatWasCutToNothingIsRefusedHoweverItComes(String name) throws IOException {
    site.file(name, new byte[0]);
    site.file("store/inbox/" + name, new byte[0]);
    InputStream nothing = InputStream.nullInputStream();

    assertRefused(() -> site.submit(name), BAD_INPUT, name);
    assertRefused(() -> site.submit("store/inbox/" + name), BAD_INPUT, name);
    assertRefused(
        () -> site.ingest.stage("pages", name, StreamCompression.UNSTATED, nothing),
        BAD_INPUT,
        name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.jsonl", "a.jsonl.gz", "a.jsonl.zst", "from.warc.jsonl"})
  void aWholeFileMayHaveNoLines(String name) throws IOException {
    site.file(name, "");

    assertThat(site.submit(name).inputVersion()).isOne();
  }

  @Test
  void gzipMayHaveEveryOptionalHeader() throws IOException {
    byte[] plain = gzip(page("a", "b"));
    plain[3] = 2 | 4 | 8 | 16;
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.write(plain, 0, 10);
    compressed.write("\3\0e\0ename\0comment\0".getBytes(UTF_8));
    CRC32 header = new CRC32();
    header.update(compressed.toByteArray());
    compressed.write((int) header.getValue());
    compressed.write((int) header.getValue() >> 8);
    compressed.write(plain, 10, plain.length - 10);
    site.file("no-suffix", compressed.toByteArray());

    site.submit("no-suffix");

    assertThat(site.publish()).containsExactly(entry("a", "b"));
  }

  @Test
  void lineMayBeLongerThanAnyChunk() throws IOException {
    String url = "u".repeat(1 << 20);
    site.file("a.jsonl", page("a", "1") + page(url, "\\u003c".repeat(4 << 20)) + page("z", "2"));

    site.submit("a.jsonl");

    assertThat(site.publish()).isEqualTo(Map.of("a", "1", url, "<".repeat(4 << 20), "z", "2"));
  }

  @Test
  void recordCheckSeesUpsertsOnly() throws IOException {
    Input<Site.Page> checked =
        Site.PAGES.checkingRecords(page -> Optional.of("says " + page.html().charAt(0)));
    try (Site strict = new Site(site.folder.resolve("strict"), checked, "url")) {
      strict.file("a.jsonl", delete("a") + page("b", "!"));
      strict.file("b.jsonl", page("b", ""));

      assertRefused(() -> strict.submit("a.jsonl"), BAD_INPUT, "line 2", "says !");
      assertRefused(() -> strict.submit("b.jsonl"), BAD_INPUT, "line 1", "its code threw");
    }
  }

  @Test
  void missingFileInputOrIdIsNamed() {
    assertRefused(() -> Submission.fresh().withId(""), BAD_USAGE, "id has from 1");
    assertRefused(() -> site.submit("absent"), BAD_USAGE, "absent", "not there");
    assertRefused(() -> site.submit(Submission.fresh().withInput("page")), NOT_FOUND, "'pages'?");
  }

  @Test
  void tasksGiveTheSameBatchAndTheSameFirstBadLine() throws IOException {
    for (int i = 0; i < 7; i++) {
      site.file("in/" + i, pages(0, 1200, i + KILOBYTE));
    }
    Submission same = Submission.fresh();
    List<String> in = List.of(site.folder.resolve("in").toString());

    site.ingest.submit(JointBatch.of(same, in), Optional.of(site.runner));
    assertThat(site.lastBatch().parts().stream().map(part -> part.index().file()).distinct())
        .hasSize(3);
    assertThat(site.submit(same, "in").duplicate()).isTrue();
    assertThat(site.publish()).hasSize(1200).containsEntry("0", 6 + KILOBYTE);

    site.file("in/1", pages(0, 1200, KILOBYTE) + "late");
    site.file("in/5", "early\n" + pages(0, 1200, KILOBYTE));
    assertRefused(
        () -> site.ingest.submit(JointBatch.of(same, in), Optional.of(site.runner)),
        BAD_INPUT,
        "1201",
        "in/1");
  }
}
