package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  enum Size {
    SMALL,
    LARGE
  }

  record Item(Size size, int count) {}

  record Order(
      @Descending long id,
      @Named("paid_for") boolean paid,
      double weight,
      BigDecimal price,
      List<Item> items,
      @Descending Optional<String> note) {}

  private static final Input<Order> ORDERS = Input.of("orders", Order.class, "id");
  private static final String GOOD =
      "\"id\":-7,\"paid_for\":true,\"weight\":1,\"price\":12.50,\"items\":[]";

  @Test
  void encodesEveryShapeAsItsCodecDoes() {
    String line =
        """
        {"note":"a\\u0000b", "items":[{"count":2,"size":"LARGE","x":[]},{"size":"SMALL","count":-1}], \
        "price":-1.250e2, "weight":"-Infinity", "paid_for":false, "id":9223372036854775807}""";

    assertThat(encode(line))
        .isEqualTo(
            encode(
                new Order(
                    Long.MAX_VALUE,
                    false,
                    Double.NEGATIVE_INFINITY,
                    new BigDecimal("-125.0"),
                    List.of(new Item(Size.LARGE, 2), new Item(Size.SMALL, -1)),
                    Optional.of("a\0b"))));
  }

  @Test
  void optionalFieldMayBeNullOrLeftOut() {
    byte[] expected =
        encode(new Order(-7, true, 1, new BigDecimal("12.50"), List.of(), Optional.empty()));

    assertThat(encode("{" + GOOD + "}")).isEqualTo(expected);
    assertThat(encode("{\"note\":\"x\"," + GOOD + ",\"note\":null}")).isEqualTo(expected);
  }

  @Test
  void mismatchIsIgnoredIfItsFieldIsRepeated() {
    assertThat(encode("{\"items\":[{\"count\":\"two\"},3]," + GOOD + "}"))
        .isEqualTo(encode("{" + GOOD + "}"));
  }

  @Test
  void noNestingIsTooDeep() {
    String deep = "[{\"a\":".repeat(500_000) + 1 + "}]".repeat(500_000);

    assertThat(encode("{\"ignored\":" + deep + "," + GOOD + "}"))
        .isEqualTo(encode("{" + GOOD + "}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "id":1.5                               | has a field "id" that is not a 64-bit integer
          "id":9223372036854775808               | has a field "id" that is not a 64-bit integer
          "weight":"1d"                          | has a field "weight" that is not a number
          "price":1e999999999                    | has a field "price" that has an exponent beyond 1000
          "id":9007199254740992.0                | has a field "id" that is a floating-point number so large that it may have lost digits. Write it as an integer
          "id":1e999999999                       | has a field "id" that is not a 64-bit integer
          "id":1e-999999999                      | has a field "id" that is not a 64-bit integer
          "paid_for":null                        | has a field "paid_for" that is not true or false
          "items":[{"size":"HUGE","count":1}]    | has a field "items.size" that is not one of [SMALL, LARGE]
          "items":[{"size":"SMALL","count":3e9}] | has a field "items.count" that is not a 32-bit integer
          "items":[{"size":"SMALL"}]             | has no "items.count" field
          "items":[1,]                           | is not JSON: expected a value, but found ']'
          """)
  void saysWhatIsWrong(String field, String problem) {
    assertThatThrownBy(() -> encode("{" + GOOD + "," + field + "}")).hasMessage(problem);
  }

  record Nested(
      long id, List<Set<Long>> sets, List<List<Long>> lists, List<Map<Long, Long>> maps) {}

  /** The smallest of each kind takes about so many bytes once it is decoded. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"sets | [1] | 280", "lists | [1] | 120", "maps | {\"1\":1} | 280"})
  void collectionsAreChargedIfACheckDecodesThem(String field, String value, int bytes) {
    Input<Nested> input = Input.of("nested", Nested.class, "id");
    byte[] line =
        "{\"%s\":[%s]}\n"
            .formatted(field, String.join(",", Collections.nCopies(1000, value)))
            .getBytes(UTF_8);
    var reader =
        new LineReader(
            input,
            InputSchema.of(input),
            Arrays.copyOf(line, line.length + LineReader.PADDING),
            line.length);
    AtomicLong charged = new AtomicLong();
    reader.chargeTo(new RecordMemory(0, Long.MAX_VALUE, true, Long.MAX_VALUE, charged::set));

    reader.next();

    assertThat(5 * charged.get()).isGreaterThan(1000L * bytes);
  }

  record Tags(long id, List<String> tags) {}

  @Test
  void aStringCountsAsTwoOfTheObjectsThatACheckMayMake() {
    Input<Tags> input = Input.of("tags", Tags.class, "id");
    byte[] line = ("{\"tags\":[" + "\"a\",".repeat(600) + "\"a\"]}\n").getBytes(UTF_8);
    var reader =
        new LineReader(
            input,
            InputSchema.of(input),
            Arrays.copyOf(line, line.length + LineReader.PADDING),
            line.length);
    reader.chargeTo(new RecordMemory(0, Long.MAX_VALUE, true, 1000, size -> {}));

    assertThatThrownBy(reader::next).hasMessageContaining("over 1000 objects");
  }

  record Blob(long id, byte[] data) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 49_151, 49_152, 49_153, 200_000})
  void longBase64IsEncodedAsItsCodecDoes(int length) {
    byte[] data = new byte[length];
    new Random(length).nextBytes(data);
    Input<Blob> blobs = Input.of("blobs", Blob.class, "id");
    String line = "{\"id\":1,\"data\":\"%s\"}";
    String text = Base64.getEncoder().encodeToString(data);
    RowWriter row = new RowWriter();
    Codec.of(Blob.class).write(row, new Blob(1, data));

    assertThat(encode(blobs, line.formatted(text))).isEqualTo(row.toArray());
    if (text.endsWith("=")) {
      assertThatThrownBy(() -> encode(blobs, line.formatted(text + "AAAA")))
          .hasMessageContaining("Base64");
    }
  }

  private static byte[] encode(String line) {
    return encode(ORDERS, line);
  }

  private static byte[] encode(Input<?> input, String line) {
    byte[] bytes = (line + "\n").getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + LineReader.PADDING);
    LineReader reader = new LineReader(input, InputSchema.of(input), padded, bytes.length);
    RowWriter row = new RowWriter();
    assertThat(reader.next()).isTrue();
    reader.writeKey(row);
    reader.writeRest(row);
    return row.toArray();
  }

  private static byte[] encode(Order order) {
    RowWriter row = new RowWriter();
    Codec.of(Order.class).write(row, order);
    return row.toArray();
  }
}
