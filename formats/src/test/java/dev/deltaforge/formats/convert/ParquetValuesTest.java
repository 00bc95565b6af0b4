package dev.deltaforge.formats.convert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Codec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;

/** What DuckDB cannot write. */
class ParquetValuesTest {
  @Test
  void anInt96IsAnInstant() throws IOException {
    record Event(Instant at) {}
    Group row = rowOf("required int96 at;");
    row.add("at", new NanoTime(2_451_545, 3_600_000_000_001L));

    assertThat(json(row, Event.class)).isEqualTo("{\"at\":\"2000-01-01T01:00:00.000000001Z\"}");
  }

  @Test
  void anInt96ThatWrappedAroundInSparkIsInTheFarFuture() throws IOException {
    record Event(Instant at) {}
    String far = "+290000-12-30T23:00:00Z";
    long day = 86_400_000_000L;
    long wrapped = Instant.parse(far).getEpochSecond() * 1_000_000 + 2_440_588 * day;
    Group row = rowOf("required int96 at;");
    row.add("at", new NanoTime((int) (wrapped / day), wrapped % day * 1000));

    assertThat(json(row, Event.class)).contains(far);
  }

  @Test
  void aMapStaysAGroupForAnInputThatDeclaresItAsRecords() throws IOException {
    record Entry(int k, int v) {}
    record Entries(List<Entry> map) {}
    record AsRecords(Entries m) {}
    record AsMap(Map<Integer, Integer> m) {}
    Group row =
        rowOf(
            "required group m (MAP) { repeated group map { required int32 k; required int32 v; } }");
    row.addGroup("m").addGroup("map").append("k", 1).append("v", 2);

    assertThat(json(row, AsRecords.class)).isEqualTo("{\"m\":{\"map\":[{\"k\":1,\"v\":2}]}}");
    assertThat(json(row, AsMap.class)).isEqualTo("{\"m\":[{\"key\":1,\"value\":2}]}");
  }

  @Test
  void aTimeFillsANumberOnlyInMicroseconds() throws IOException {
    record Alarm(long at) {}
    Group micros = rowOf("required int64 at (TIME(MICROS,false));").append("at", 1_000_000L);
    Group millis = rowOf("required int32 at (TIME(MILLIS,false));").append("at", 1000);

    assertThat(json(micros, Alarm.class)).isEqualTo("{\"at\":1000000}");
    assertThatThrownBy(() -> json(millis, Alarm.class)).hasMessageContaining("microseconds");
  }

  private static Group rowOf(String columns) {
    return new SimpleGroup(MessageTypeParser.parseMessageType("message m { " + columns + " }"));
  }

  private static String json(Group row, Class<?> type) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (JsonGenerator out = new JsonFactory().createGenerator(text)) {
      out.writeStartObject();
      new ParquetValues(Map.of(), missing -> {}).writeColumns(row, Codec.of(type).shape(), out);
      out.writeEndObject();
    }
    return text.toString(StandardCharsets.UTF_8);
  }
}
