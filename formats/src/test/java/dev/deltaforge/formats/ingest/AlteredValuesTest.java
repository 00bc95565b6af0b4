package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_INPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.OriginalFormat;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.parse.JsonLinesFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line that could not be kept as it is has its batch refused. */
class AlteredValuesTest extends SiteTest {
  record Item(
      String id,
      Optional<String> text,
      Optional<Set<String>> tags,
      Optional<Map<String, String>> notes,
      Optional<Float> small,
      Optional<Instant> at,
      Optional<Set<Instant>> times,
      Optional<Map<Double, Double>> large) {}

  private static final Input<Item> ITEMS = Input.of("items", Item.class, "id");

  @BeforeEach
  @Override
  protected void open(@TempDir Path folder) {
    site = new Site(folder, ITEMS, "id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'id':'go \\ud83d'",
        "'id':'\\ude00\\ud83d\\ude00'",
        "'id':'\\ud83d\\ud83d\\ude00','deleted':true",
        "'id':'a','tags':['\\ud83d']",
        "'id':'a','notes':{'\\ud83d':''}",
        "'id':'a','notes':[{'key':'\\ud83d','value':''}]"
      })
  void aKeyWithAnUnpairedSurrogateIsRefused(String fields) throws IOException {
    write(fields);

    assertRefused(() -> site.submit("batch"), BAD_INPUT, "unpaired surrogate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'small':4e38", "'large':{'1':-1e309}", "'large':{'1e309':1}"})
  void aNumberThatWouldBecomeInfiniteIsRefused(String field) throws IOException {
    write("'id':'a'," + field);

    assertRefused(() -> site.submit("batch"), BAD_INPUT, "too large for a");
  }

  @Test
  void aLeapSecondIsRefusedOnlyWhereItWouldMergeTwoValues() throws IOException {
    write("'id':'a','times':['2016-12-31T23:59:59Z','2016-12-31T23:59:60Z']");
    assertRefused(() -> site.submit("batch"), BAD_INPUT, "leap second");

    write("'at':'2016-12-31T23:59:60Z','id':'a','times':['2016-12-31T23:59:59Z']");
    assertThat(site.submit("batch").inputVersion()).isEqualTo(1);
  }

  @Test
  void soundKeysAndOtherTextPass() throws IOException {
    write(
        "'id':'\\ud83d','id':'\\ud83d\\ude00\\\\ud83d\\ufffd','text':'\\ud83d','notes':{'a':'\\ud83d'},"
            + "'small':3.4e38,'large':{'1e308':'Infinity'}");

    site.submit("batch");

    assertThat(site.records().get(0).get("id").asText()).isEqualTo("😀\\ud83d\ufffd");
  }

  /** A run parses the lines of a file again that was kept as it came. */
  @Test
  void whatAnEarlierReleaseAcceptedIsStillRead() {
    byte[] line = "{\"id\":\"\\ud83d\",\"tags\":[\"\\ud83d\"],\"small\":4e38}\n".getBytes(UTF_8);
    RowWriter row = new RowWriter();

    new JsonLinesFormat()
        .parser(new BodyEncoder(InputSchema.of(ITEMS)))
        .parse(
            Arrays.copyOf(line, line.length + OriginalFormat.PADDING),
            PartLayout.KEEPS_SCALES,
            row);

    assertThat(row.length()).isPositive();
  }

  private void write(String fields) throws IOException {
    site.file("batch", "{" + fields.replace('\'', '"') + "}\n");
  }
}
