package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.engine.schema.InputSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random lines, some damaged, must mean to us what they mean to the JDK's UTF-8 and Jackson. */
class AgainstJacksonTest {
  @ReplacesSurrogates
  record Page(String url, String html) {}

  private static final Input<Page> PAGES = Input.of("pages", Page.class, "url");
  private static final ObjectMapper JACKSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final String[] NAMES = {"url", "html", "deleted", "x", "ur\\u006c", "htm", "urls"};
  private static final String[] SCALARS = {"true", "true", "false", "null", "0", "-1.5e+3", "10E2"};
  private static final String[] MARKERS = {"true", "false", "false", "null", "null"};
  private static final String[] TEXT =
      ("a|plain text|#]! |é|ࠀ|€|\uD7FF|\uFFFF|😀|\uDBFF\uDFFF|\177|\\n|\\t|\\r|\\b|\\f|\\/|\\\\|\\\""
              + "|\\u0000|\\u0001|\\u0002|\\u007f|\\u0080|\\u07FF|\\u0800|\\ud83d|\\uDE00")
          .split("\\|");
  private static final byte[] MARKS = "{}[]\",:\\ \t\r0-+.eEu".getBytes(UTF_8);

  private final long seed = Long.getLong("seed", 1);
  private final Random random = new Random(seed);

  @Test
  void agreesOnEveryLine() {
    Map<String, Integer> verdicts = new HashMap<>();
    for (int i = Integer.getInteger("lines", 100_000); i > 0; i--) {
      byte[] line = damage(object(0).getBytes(UTF_8));
      String expected = jackson(line);

      assertThat(ours(line))
          .as(() -> "seed %d, line %s".formatted(seed, HexFormat.of().formatHex(line)))
          .isEqualTo(expected);
      verdicts.merge(expected.split(" ")[0], 1, Integer::sum);
    }
    assertThat(verdicts).containsKeys("bad", "delete", "upsert");
    assertThat(verdicts.get("upsert")).isGreaterThan(verdicts.get("bad") / 10);
  }

  private String ours(byte[] line) {
    byte[] bytes = new byte[line.length + 1 + LineReader.PADDING];
    random.nextBytes(bytes);
    System.arraycopy(line, 0, bytes, 0, line.length);
    bytes[line.length] = '\n';
    LineReader reader = new LineReader(PAGES, InputSchema.of(PAGES), bytes, line.length + 1);
    RowWriter row = new RowWriter();
    try {
      if (!reader.next()) {
        return "blank";
      }
      reader.writeKey(row);
      if (!reader.isDelete()) {
        reader.writeRest(row);
      }
      return verdict(reader.isDelete(), row);
    } catch (BadLineException e) {
      return "bad";
    }
  }

  private static String jackson(byte[] line) {
    try {
      JsonNode tree = JACKSON.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(line)).toString());
      if (tree.hasNonNull("deleted") && !tree.get("deleted").isBoolean()) {
        return "bad";
      }
      boolean delete = tree.path("deleted").booleanValue();
      if (!tree.path("url").isTextual() || !(delete || tree.path("html").isTextual())) {
        return tree.isMissingNode() ? "blank" : "bad";
      }
      RowWriter row = new RowWriter();
      row.writeString(tree.get("url").asText());
      if (!delete) {
        row.writeString(tree.get("html").asText());
      }
      return verdict(delete, row);
    } catch (IOException e) {
      return "bad";
    }
  }

  private static String verdict(boolean delete, RowWriter row) {
    return (delete ? "delete " : "upsert ") + HexFormat.of().formatHex(row.toArray());
  }

  private String object(int depth) {
    return Stream.generate(() -> field(pick(NAMES), depth + 1))
        .limit(random.nextInt(depth == 0 ? 12 : 3))
        .collect(Collectors.joining(",", "{", "}\r"));
  }

  private String field(String name, int depth) {
    // Most other values would make a delete marker, and so its line, bad.
    boolean scalar = name.equals("deleted") && random.nextInt(8) > 0;
    return " \"" + name + "\"\t:" + (scalar ? pick(MARKERS) : value(depth));
  }

  private String value(int depth) {
    return switch (random.nextInt(depth < 4 ? 12 : 10)) {
      case 0, 1 -> pick(SCALARS);
      case 10 -> object(depth);
      case 11 ->
          Stream.generate(() -> value(depth + 1))
              .limit(random.nextInt(3))
              .collect(Collectors.joining(", ", "[", "]"));
      default ->
          Stream.generate(() -> pick(TEXT))
              .limit(random.nextInt(8))
              .collect(Collectors.joining("", "\"", "\""));
    };
  }

  private byte[] damage(byte[] line) {
    int at = random.nextInt(line.length);
    switch (random.nextInt(8)) {
      case 0 -> line[at] = (byte) random.nextInt();
      case 1 -> line[at] = MARKS[random.nextInt(MARKS.length)];
      case 2 -> line[at] += (byte) (random.nextBoolean() ? 1 : -1);
      case 3 -> line = Arrays.copyOf(line, at);
      default -> {}
    }
    if (at < line.length && line[at] == '\n') {
      line[at] = 0;
    }
    return line;
  }

  private String pick(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
