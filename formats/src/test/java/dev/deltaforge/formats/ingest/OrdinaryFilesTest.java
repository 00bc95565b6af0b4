package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Submission;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON Lines as other programs write it, and the files that are sent in its place by mistake. */
class OrdinaryFilesTest extends SiteTest {
  record Event(long id, int count, double share, BigDecimal price, Instant at) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id    | 300.0
          id    | "300"
          count | 7e0
          count | "07"
          share | "0.5"
          price | "5.50"
          at    | "2026-03-04 05:06:07+00"
          at    | "2026-03-04 06:06:07.000000+01:00"
          at    | "2026-03-04T10:36:07+0530"
          at    | "2026-03-04 05:06:07 UTC"
          at    | "2026-03-04 00:06:07 -0500 EST"
          at    | "2026-03-04T06:06:07+01:00[Europe/Oslo]"
          """)
  void aValueMayBeSpeltOtherwise(String field, String value) throws IOException {
    String clean =
        "{\"id\":300,\"count\":7,\"share\":0.5,\"price\":5.50,\"at\":\"2026-03-04T05:06:07Z\"";
    try (Site events =
        new Site(site.folder.resolve("e"), Input.of("in", Event.class, "id"), "id")) {
      events.file("clean", clean + "}");
      events.file("other", "%s,\"%s\":%s}".formatted(clean, field, value));
      Submission same = Submission.fresh();
      events.submit(same, "other");
      assertThat(events.submit(same, "clean").duplicate()).isTrue();
    }
  }

  @Test
  void aByteOrderMarkIsSkippedAlsoWhenARunReadsTheOriginal() throws IOException {
    site.file(
        "store/inbox/a.jsonl", "\uFEFF" + Site.page("a", "x") + "\uFEFF" + Site.page("b", "y"));
    site.file("bad.jsonl", "\uFEFF" + Site.page("a", "x") + "{}");

    site.submit("store/inbox/a.jsonl");

    assertThat(site.publish()).isEqualTo(Map.of("a", "x", "b", "y"));
    assertRefused(() -> site.submit("bad.jsonl"), BAD_INPUT, "line 2 of");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BZh91AY&SY                                         | bzip2
          %FD7zXZ%00                                         | xz
          %04%22%4D%18                                       | LZ4
          %FF%06%00%00sNaPpY                                 | Snappy
          %00%00%00%3D%00%00%00%40                           | Hadoop's
          PK%03%04                                           | WACZ
          PK%03%04abcdefghijklmnopqrstuvwxyz[Content_Types]  | Excel
          filedesc://a.arc                                   | ARC
          WARC/1.0%0D%0A                                     | WET
          ORC%11%00%00                                       | ORC
          url,html%0Aa,b                                     | .csv
          url%09html%0Aa%09b                                 | .tsv
          %FF%FE{%00                                         | UTF-16
          {%00"%00u%00                                       | UTF-16
          {"url": "a", "html": ""}%0D{                       | carriage return
          [%0A  {%0A                                         | JSON array
          {%0D%0A  "url": "a"                                | indented JSON
          {"url": "a", "html": "", "rank": NaN}              | bare NaN
          {"url": "a", "html": "", "rank": -Infinity}        | bare NaN or Infinity
          """)
  void aRefusalNamesTheFormat(String start, String format) throws IOException {
    site.file("a", URLDecoder.decode(start, ISO_8859_1).getBytes(ISO_8859_1));
    assertRefused(() -> site.submit("a"), BAD_INPUT, format);
  }
}
