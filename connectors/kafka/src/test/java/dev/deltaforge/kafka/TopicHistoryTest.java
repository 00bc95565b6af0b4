package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Resume;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs messages through the converter and the history. JSON is written with single quotes. */
class TopicHistoryTest {
  record Item(String id, Optional<Long> n) {}

  private static final String MOVED = "__debezium.oldkey";
  private static final String MOVES = "__debezium.newkey";
  private static final String SCHEMA =
      "{'type':'struct','fields':[{'field':'before',%s},{'field':'after',%1$s}]}"
          .formatted(
              "'type':'struct','fields':[{'field':'id','type':'string'},{'field':'n','type':'int64','optional':true,'default':7}]");

  private final Map<String, String> options = new HashMap<>(Map.of("format", "debezium"));
  private final Map<String, String> saved = new HashMap<>();
  private Input<Item> input = Input.of("items", Item.class, "id");
  private Marks marks;
  private TopicHistory history;
  private long place;

  @Test
  void quotesAroundAKeyMeanWhatTheyDoInTheTopicsRecords() {
    options.clear();
    assertThatThrownBy(() -> line("'a'", null)).hasMessageContainingAll("keys=text", "keys=json");
    line("'b'", "{'id':'b'}");
    endBatch();
    assertThat(line("'a'", null)).isEqualTo("{'id':'a','deleted':true}");
    line("c", "{'id':'c'}");
    assertThatThrownBy(() -> line("'a'", null)).hasMessageContaining("keys=text");
  }

  @Test
  void aKeyOfTextKeepsItsQuotesAndBraces() {
    options.clear();
    line("'a'", "{'id':'\\'a\\''}");
    endBatch();
    assertThat(line("'a'", null)).isEqualTo("{'id':'\\'a\\'','deleted':true}");
    assertThat(line("{a}", null)).isEqualTo("{'id':'{a}','deleted':true}");
    options.put("keys", "text");
    assertThat(line("{'id':1}", null)).isEqualTo("{'id':'{\\'id\\':1}','deleted':true}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Struct{id=a}", "{'id':'AQ=='}"})
  void anEventMustHaveItsRowsKey(String key) {
    assertThatThrownBy(() -> line(key, "{'op':'c','after':{'id':'a','n':1}}"))
        .hasMessageContaining("key.converter");
    assertThatThrownBy(() -> line(key, "{'op':'d','before':{'id':'a','n':1}}"))
        .hasMessageContaining("key.converter");
  }

  @Test
  void aDeleteOfAKeyThatMayBeMadeUpStops() {
    String delete = "{'op':'d','before':{'id':'','n':%d}}";
    assertThatThrownBy(() -> line("{'id':''}", delete.formatted(5)))
        .hasMessageContaining("replica identity is another index");
    assertThat(line("{'id':''}", delete.formatted(0))).as("default identity").contains("deleted");
    assertThat(event("d", "", 5L, null)).as("full identity").contains("deleted");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aShiftOfKeysStopsInAnyBatch(long displaced) {
    event("d", "a", 1L, null, MOVES);
    event("c", "b", null, 1L, MOVED);
    endBatch();
    assertThatThrownBy(() -> event("d", "b", displaced, null, MOVES))
        .hasMessageContaining("deferrable=false");
    options.put("deferrable", "false");
    history = null;
    assertThat(event("d", "b", displaced, null, MOVES)).contains("deleted");
  }

  @Test
  void aTransactionMayDeleteItsOwnRowButNoOlderOneOfThatKey() {
    event("c", "a", null, 1L);
    event("u", "a", 1L, 2L);
    event("d", "a", 2L, null);
    event("c", "a", null, 3L);
    assertThat(event("d", "a", null, null)).as("default identity").contains("deleted");
    event("c", "a", null, 4L);
    place = 2;
    assertThat(event("d", "a", 2L, null)).as("sent again").contains("deleted");
    event("c", "a", null, 3L);
    assertThatThrownBy(() -> event("d", "a", 9L, null)).hasMessageContaining("DEFERRABLE");
  }

  @Test
  void onlyTheFirstSnapshotAndIncrementalOnesAreTakenUnasked() {
    String read = "{'op':'r','after':{'id':'a','n':1},'source':{'snapshot':'%s','lsn':%d}}";
    line("a", read.formatted("first", 10));
    endBatch();
    line("a", read.formatted("last", 10));
    line("a", read.formatted("incremental", 20));
    assertThatThrownBy(() -> line("a", read.formatted("last", 30)))
        .hasMessageContaining("snapshots=30");
    options.put("snapshots", "30");
    endBatch();
    assertThat(line("a", read.formatted("last", 30))).isEqualTo("{'id':'a','n':1}");
  }

  @Test
  void aDefaultIsDoubtedUntilANullHasComeThrough() {
    assertThatThrownBy(() -> event("c", "a", null, 7L))
        .hasMessageContainingAll("'n'", "replace.null.with.default=false");
    event("c", "b", null, null);
    endBatch();
    assertThat(event("c", "a", null, 7L)).isEqualTo("{'id':'a','n':7}");
  }

  @Test
  void aMissingColumnIsNullOnlyOnTheOperatorsWord() {
    String event = "{'op':'c','after':{'id':'a'}}";
    assertThatThrownBy(() -> line("a", event)).hasMessageContainingAll("generated", "absent=n");
    options.put("absent", "n");
    assertThat(line("a", event)).isEqualTo("{'id':'a'}");
  }

  @Test
  void aColumnDeletesOnlyIfTheJobHasChosenIt() {
    String event = "{'op':'c','after':{'id':'a','n':1,'deleted':true,'gone':true}}";
    assertThat(line("a", event)).isEqualTo("{'id':'a','n':1}");
    input = input.deletedWhen("gone");
    assertThat(line("a", event)).isEqualTo("{'id':'a','n':1,'gone':true}");
  }

  /** Sends the next event of one transaction. */
  private String event(String operation, String id, Long before, Long after, String... headers) {
    String row = "{'id':'" + id + "','n':%s}";
    return line(
        "{'id':'%s'}".formatted(id),
        "{'schema':%s,'payload':{'op':'%s','before':%s,'after':%s,'source':{'connector':'postgresql','txId':1,'lsn':%d}}}"
            .formatted(
                SCHEMA,
                operation,
                operation.equals("c") ? null : row.formatted(before),
                operation.equals("d") ? null : row.formatted(after),
                ++place),
        headers);
  }

  private void endBatch() {
    saved.putAll(marks.added());
    history = null;
  }

  private String line(String key, String value, String... headers) {
    MessageFormat format = MessageFormat.of(options);
    if (history == null) {
      boolean hasBegun = marks != null;
      marks = new Marks(name -> Optional.ofNullable(saved.get(name)));
      history = new TopicHistory(format, marks, hasBegun);
    }
    ConsumerRecord<byte[], byte[]> message = MessageConverterTest.message(key, value);
    for (String header : headers) {
      message.headers().add(header, new byte[0]);
    }
    Change change =
        new MessageConverter(input, input.shape(), format, Resume.NONE).convert(message);
    return new String(history.lineOf(change), UTF_8).replace('"', '\'');
  }
}
