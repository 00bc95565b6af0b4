package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Submission;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Random tables give the same content, or the same refusal, as Parquet and as JSON Lines. */
class RandomParquetTest extends SiteTest {
  record Wide(
      long id,
      BigDecimal price,
      int small,
      boolean flag,
      String text,
      LocalDate day,
      Optional<Integer> count,
      Optional<Float> ratio,
      Optional<Double> weight,
      Optional<BigDecimal> total,
      Optional<String> note,
      Optional<Instant> seen,
      Optional<UUID> token,
      Optional<byte[]> raw,
      @Descending long place,
      List<Long> tags) {}

  private enum Type {
    BIGINT,
    INT,
    UINTEGER,
    BOOLEAN,
    FLOAT,
    DOUBLE,
    CENTS,
    MILLS,
    HUGE,
    TEXT,
    BLOB,
    DATE,
    TIMESTAMPTZ,
    UUID,
    LIST
  }

  private record Column(String name, Type type) {}

  /** Each character of the JSON is one byte. */
  private record Value(String sql, String json) {}

  private static final String REQUIRED =
      "id BIGINT,price CENTS,small INT,flag BOOLEAN,text TEXT,day DATE,place INT,tags LIST";
  private static final String OPTIONAL =
      "count INT,ratio FLOAT,weight DOUBLE,total HUGE,note TEXT,seen TIMESTAMPTZ,token UUID,raw BLOB,deleted BOOLEAN";
  private static final List<String> PIECES =
      List.of("a", "\0", "\1", "\n", "\"", "\\", "é", "😀", "7");
  private static final double[] ODD = {Double.NaN, Double.POSITIVE_INFINITY, -0.0, Float.MIN_VALUE};

  private Random random;

  @Test
  void parquetMeansWhatItsJsonDoes() throws Exception {
    int seeds = Integer.getInteger("seeds", 150);
    int refused = 0;
    Input<Wide> input = Input.of("wide", Wide.class, "id", "price");
    try (Site plain = new Site(site.folder.resolve("plain"), input, "id");
        Site ordered = new Site(site.folder.resolve("ordered"), input.orderedBy("small"), "id");
        Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement duck = connection.createStatement()) {
      for (int seed = 0; seed < seeds; seed++) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        Site shop = seed % 4 == 0 ? ordered : plain;
        Value table = table();
        duck.execute(
            "copy (%s) to '%s' (parquet_version v%d)"
                .formatted(table.sql, shop.folder.resolve("a.parquet"), 1 + random.nextInt(2)));
        shop.file("a.jsonl", table.json.getBytes(ISO_8859_1));
        Submission same = Submission.fresh();

        Optional<String> refusal = refusalOf(shop, same, "a.parquet");

        if (refusal.isPresent()) {
          refused++;
          assertThat(refusalOf(shop, Submission.fresh(), "a.jsonl"))
              .as("seed %d", seed)
              .isEqualTo(refusal);
        } else {
          // Other content under the same id would be refused.
          assertThat(refusalOf(shop, same, "a.jsonl")).as("seed %d", seed).isEmpty();
        }
      }
    }
    assertThat(refused).isBetween(seeds / 5, seeds * 4 / 5);
  }

  @Test
  void lineFeedsInEncodedFieldsEndNoChunk() throws Exception {
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      duck.createStatement()
          .execute(
              "copy (select i::text as url, repeat(chr(10), i * 1999) as html from range(150) t(i)) to '%s'"
                  .formatted(site.folder.resolve("a.parquet")));
    }
    site.submit("a.parquet");

    assertThat(site.publish())
        .hasSize(150)
        .allSatisfy(
            (url, html) -> assertThat(html).isEqualTo("\n".repeat(Integer.parseInt(url) * 1999)));
  }

  private static Optional<String> refusalOf(Site shop, Submission submission, String file) {
    try {
      shop.submit(submission, file);
      return Optional.empty();
    } catch (DeltaForgeException e) {
      return Optional.of(e.getMessage().replaceFirst("(?:row|line) (\\d+) of \\S+", "$1"));
    }
  }

  /** Half the tables have a column of another type, and a few lack a column or a needed value. */
  private Value table() {
    List<Column> columns = new ArrayList<>();
    for (String declared : List.of((REQUIRED + "," + OPTIONAL).split(","))) {
      String name = declared.substring(0, declared.indexOf(' '));
      Type type =
          random.nextInt(24) == 0 && !name.equals("raw")
              ? Type.values()[random.nextInt(Type.values().length)]
              : Type.valueOf(declared.substring(name.length() + 1));
      if (random.nextInt(100) > 0) {
        columns.add(
            new Column(random.nextInt(5) == 0 ? name.toUpperCase(Locale.ROOT) : name, type));
      }
    }
    Collections.shuffle(columns, random);
    StringJoiner sql = new StringJoiner(" union all ");
    StringBuilder json = new StringBuilder();
    for (int row = 0; row < 8; row++) {
      StringJoiner cells = new StringJoiner(",", "select ", "");
      StringJoiner object = new StringJoiner(",", "{", "}\n");
      for (Column column : columns) {
        boolean isOptional = OPTIONAL.contains(column.name.toLowerCase(Locale.ROOT));
        Value value =
            row > 0 && random.nextInt(isOptional ? 4 : 100) == 0
                ? new Value("null", "null")
                : valueOf(column);
        cells.add(value.sql + " as \"" + column.name + "\"");
        object.add("\"" + column.name + "\":" + value.json);
      }
      sql.add(cells.toString());
      json.append(object);
    }
    return new Value(sql.toString(), json.toString());
  }

  private Value valueOf(Column column) {
    long whole = random.nextLong() >> random.nextInt(64);
    double real =
        random.nextInt(4) == 0
            ? ODD[random.nextInt(ODD.length)]
            : random.nextGaussian() * (double) whole;
    return switch (column.type) {
      case BIGINT -> bare(whole, "bigint");
      case INT -> bare((int) whole, "int");
      case UINTEGER -> bare(whole & 0xFFFFFFFFL, "uinteger");
      case BOOLEAN -> bare(whole % 4 == 0, "boolean");
      case FLOAT -> {
        // JSON does not tell that such a whole number was a float, so only Parquet refuses it.
        float value = (float) real;
        boolean isRounded =
            column.name.matches("(?i)id|small|place|count")
                && Math.abs(value) >= 0x1p24
                && Math.abs(value) < 0x1p53;
        yield floating(isRounded ? value % 0x1p24f : value, "float");
      }
      case DOUBLE -> floating(real, "double");
      case CENTS -> bare(BigDecimal.valueOf(whole % 1_000_000_000, 2), "decimal(9, 2)");
      case MILLS -> bare(BigDecimal.valueOf(whole / 10, 3), "decimal(18, 3)");
      case HUGE ->
          bare(
              new BigDecimal(BigInteger.valueOf(whole).shiftLeft(random.nextInt(60)), 5),
              "decimal(38, 5)");
      case DATE -> quoted(LocalDate.ofEpochDay(whole % 700_000), "date");
      case TIMESTAMPTZ -> quoted(Instant.EPOCH.plus(whole >> 10, ChronoUnit.MICROS), "timestamptz");
      case UUID -> quoted(new UUID(random.nextLong(), whole), "uuid");
      case LIST -> bare(Collections.nCopies(random.nextInt(3), whole), "bigint[]");
      case TEXT, BLOB -> bytes(column);
    };
  }

  private Value bytes(Column column) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(12), 0, PIECES.size()).forEach(i -> text.append(PIECES.get(i)));
    byte[] bytes = text.toString().getBytes(column.type == Type.TEXT ? UTF_8 : ISO_8859_1);
    StringBuilder escaped = new StringBuilder();
    for (char next : new String(bytes, ISO_8859_1).toCharArray()) {
      escaped.append(next < 0x80 ? "\\u%04x".formatted((int) next) : next);
    }
    String blob = "unhex('" + HexFormat.of().formatHex(bytes) + "')";
    return new Value(
        column.type == Type.TEXT ? "decode(" + blob + ")" : blob,
        "\""
            + (column.name.equalsIgnoreCase("raw")
                ? Base64.getEncoder().encodeToString(bytes)
                : escaped)
            + "\"");
  }

  private static Value floating(double value, String type) {
    return Double.isFinite(value) ? bare(value, type) : quoted(value, type);
  }

  private static Value bare(Object value, String type) {
    return new Value("'" + value + "'::" + type, value.toString());
  }

  private static Value quoted(Object value, String type) {
    return new Value(bare(value, type).sql, "\"" + value + "\"");
  }
}
