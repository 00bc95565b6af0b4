package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.input.DecimalMark;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted.Warning;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest extends SiteTest {
  record Sale(
      long id,
      String shop,
      BigDecimal amount,
      Optional<LocalDate> day,
      Optional<List<String>> tags) {}

  private static final String JSON =
      """
      {"id": 1, "shop": "Köln 🏿", "amount": 5.50, "day": "2026-03-04", "tags": ["a"]}
      {"id": 2, "shop": "say \\"hi\\"", "amount": 1.234}
      {"id": 3, "deleted": true}
      """;
  private static final String CSV =
      """
      id,shop,amount,day,tags,deleted
      1,Köln 🏿,5.50,2026-03-04,"[""a""]",false
      2,"say ""hi""\",1.234,,,
      3,,,,,true
      """;

  @BeforeEach
  @Override
  protected void open(@TempDir Path folder) {
    site = new Site(folder, Input.of("sales", Sale.class, "id"), "id");
  }

  static Stream<String> savedOtherwise() {
    return Stream.of(
        CSV,
        CSV.strip(),
        CSV.replace("\n1,", "\n1.000,"),
        JSON,
        "\uFEFF" + CSV.replace("\n", "\r\n").replace("id,", "\"ID\","),
        CSV.replace('\n', '\r'),
        CSV.replace(',', '\t'),
        CSV.replace(',', '|'),
        CSV.replace(',', ';'),
        CSV.replace(",", ", "),
        CSV.replace("\n", ",\n  \n,,\n"),
        CSV.replace("\n", ",other\n"),
        CSV.replace("true", "TRUE").replace("false", "0").replace("\n1,", "\n1.0,"),
        "Sales of March\n\n" + CSV.replace("2026-03-04", "2026/3/4").replace("4,,,", "4,\\N,NULL,"),
        "sep=;\n" + CSV.replace(',', ';').replace('.', ',').replace("2026-03-04", "4.3.2026"));
  }

  @ParameterizedTest
  @MethodSource("savedOtherwise")
  void rowsMeanWhatTheirJsonDoes(String text) throws IOException {
    site.file("a.CSV.gz", text);
    assertIsTheJson("a.CSV.gz");
  }

  @Test
  void excelsUnicodeTextIsRead() throws IOException {
    site.file("a.txt", ("\uFEFF" + CSV.replace(',', '\t')).getBytes(UTF_16LE));
    assertIsTheJson("a.txt");
  }

  @Test
  void aFileOfTheInboxIsConverted() throws IOException {
    site.file("store/inbox/a.csv", CSV);
    assertIsTheJson("store/inbox/a.csv");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,a,2                                   | 1 | needs a header row that names the key's columns [id]
          id,shop,shop,amount                     | 1 | 'shop' twice
          id,shop~1,a                             | 2 | no "amount" field
          id,shop,amount~~1,a,                    | 3 | "amount" that is not a number
          id,shop,amount~1,a,5 EUR                | 2 | "amount" that is not a number
          id,amount,shop~1,2,"a~2,3,b             | 2 | starts with a quote
          id,amount,shop~1,2,a,b                  | 2 | the header has 3 cells, and this row has 4
          id,amount,shop~1,2                      | 2 | this row has 2
          id,amount,shop~1,2,a~id,amount,shop     | 3 | repeats the header
          id,amount,shop~,2,Total                 | 2 | key [id] is empty
          id,amount,shop~1.23457E+11,2,a          | 2 | has rounded
          id;amount;shop~1;1.234;a                | 3 | thousands or decimals
          id,amount,shop~1.000,1,a                | 3 | thousands or decimals
          id;amount;shop~1,000;1;a                | 3 | thousands or decimals
          id;amount;shop~1.000;1;a                | 3 | thousands or decimals
          id;amount;shop~1;1,250;a                | 3 | @DecimalMark
          id\tamount\tshop~1\t1.250\ta~2\t850\tb  | 4 | @DecimalMark
          id,amount,shop~1,"1,234",a              | 3 | thousands or decimals
          id;amount;shop~1;1.234;a~2;2,5;b        | 3 | with a point and with a comma
          id,amount,shop~1,"1,234,567",a          | 2 | without thousands separators
          id,amount,shop~1,1.234,a~2,1.234.567,b  | 3 | several points
          id,amount,shop~1,1.234,a~2,"1.234,5",b  | 3 | with a point and with a comma
          id,amount,shop,tax~1,1.234,a,"1.234,5"  | 3 | in 1.234 marks thousands
          id,amount,shop,day~1,2,a,1/2/2026       | 2 | not a date such as
          id,amount,shop,deleted~1,2,a,x          | 2 | not true or false
          id,amount,shop,tags~1,2,a,"[],""id"":9" | 2 | "tags" that is not a list
          """)
  void aRefusalNamesTheRowAndTheCause(String text, int row, String cause) throws IOException {
    site.file("a.csv", text.replace('~', '\n'));
    assertRefused(() -> site.submit("a.csv"), BAD_INPUT, "row " + row + " of", cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,234,567.5", "1.234.567,5", "1\u00A0234\u00A0567,5"})
  void thousandsMayBeGroupedBeforeDecimals(String amount) throws IOException {
    site.file("a.csv", "id;shop;amount\n1;a;" + amount);
    site.submit("a.csv");
    assertThat(site.records().at("/0/amount").asDouble()).isEqualTo(1_234_567.5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tshop\tamount\n1\ta\t1.234\n2\tb\t0.125\n",
        "id,shop,amount\n1,a,1.234\n",
        "id;shop;amount;tax\n1;a;1,234;1.000,5\n",
        "id;shop;amount\n1;a;1.234\n2;b;2.5\n"
      })
  void anotherNumberOrTheSeparatorSettlesTheMark(String text) throws IOException {
    site.file("a.csv", text);
    site.submit("a.csv");
    assertThat(site.records().at("/0/amount").asDouble()).isEqualTo(1.234);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1,250|1.25", "1.250|1250", "1.234.567|1234567", "1.234,5|1234.5"})
  void aDeclaredMarkSettlesIt(String cell, double value, @TempDir Path other) throws IOException {
    @DecimalMark(DecimalMark.Mark.COMMA)
    record Price(long id, double amount) {}
    site.close();
    site = new Site(other, Input.of("prices", Price.class, "id"), "id");
    site.file("a.csv", "id;amount\n1;" + cell);
    site.submit("a.csv");
    assertThat(site.records().at("/0/amount").asDouble()).isEqualTo(value);

    site.file("b.csv", "id;amount\n1;2.5");
    assertRefused(() -> site.submit("b.csv"), BAD_INPUT, "declares the decimal mark ','");
  }

  @Test
  void aPairOfCoordinatesSaysNothingOfTheMarks() throws IOException {
    site.file("a.csv", "id;shop;amount\n1;35.689,139.691;1,234\n");
    assertRefused(() -> site.submit("a.csv"), BAD_INPUT, "thousands or decimals");

    site.file("b.csv", "id|shop|amount|tax\n1|35.689,139.691|1.234| 1.234,5\n");
    assertRefused(() -> site.submit("b.csv"), BAD_INPUT, "in 1.234 marks thousands");
  }

  @Test
  void anotherEncodingIsRefused() throws IOException {
    site.file("a.csv", CSV.getBytes(ISO_8859_1));
    assertRefused(() -> site.submit("a.csv"), BAD_INPUT, "row 2 of", "CSV UTF-8");
  }

  @Test
  void aColumnThatAFileLacksIsReported() throws IOException {
    Path first = site.file("in/a.csv", "id,shop,amount,tags\n1,a,2,");
    site.file("in/b.csv", "id,shop,amount,tags\n2,a,2,");
    site.file("in/day=2026-03-04/c.csv", "id,shop,amount,tags\n3,a,2,");
    site.file("in/deletes.csv", "id,deleted\n4,true");

    assertThat(site.submit("in").warnings())
        .containsExactly(
            new Warning(
                "has no column 'day', so its rows have no value for it", 2, first.toString()));
  }

  @Test
  void theFoldersAboveAStoreGiveItsInboxNoValues() throws IOException {
    try (Site pages = new Site(site.folder.resolve("deleted=true"))) {
      pages.file("store/inbox/a.csv", "url,html\na,x\nb,y\n");
      pages.file("store/inbox/deleted=true/b.csv", "url\nb\n");
      pages.submit("store/inbox/a.csv", "store/inbox/deleted=true");
      assertThat(pages.publish()).isEqualTo(Map.of("a", "x"));
    }
  }

  @Test
  void textIsKeptAsItIs() throws IOException {
    String large = "x,\r\n".repeat(1 << 20);
    try (Site pages = new Site(site.folder.resolve("pages"))) {
      pages.file("a.csv", "url,html\n#007, a\\b \nNULL,\nc,\"" + large + "\"\nd,5\" nail\n");
      pages.submit("a.csv");
      assertThat(pages.publish())
          .isEqualTo(Map.of("#007", " a\\b ", "NULL", "", "c", large, "d", "5\" nail"));
    }
  }

  private void assertIsTheJson(String name) throws IOException {
    site.file("a.jsonl", JSON);
    Submission same = Submission.fresh();
    site.submit(same, name);
    assertThat(site.submit(same, "a.jsonl").duplicate()).isTrue();
    assertThat(site.records()).hasSize(2);
  }
}
