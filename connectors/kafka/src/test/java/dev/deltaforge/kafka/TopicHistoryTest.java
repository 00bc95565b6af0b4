package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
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

  private final Map<String, String> options =
      new HashMap<>(Map.of("format", "debezium", "settings", RequiredSettingsTest.SOUND));
  private final Map<String, String> saved = new HashMap<>();
  private Input<Item> input = Input.of("items", Item.class, "id");
  private BatchMarks marks;
  private TopicHistory history;

  @Test
  void quotesAroundAKeyMeanWhatTheyDoInTheTopicsRecords() {
    options.put("format", "records");
    assertThatThrownBy(() -> line("'a'", null)).hasMessageContainingAll("keys=text", "keys=json");
    line("'b'", "{'id':'b'}");
    endBatch();
    assertThat(line("'a'", null)).isEqualTo("{'id':'a','deleted':true}");
    line("c", "{'id':'c'}");
    assertThatThrownBy(() -> line("'a'", null)).hasMessageContaining("keys=text");
  }

  @Test
  void aKeyOfTextKeepsItsQuotesAndBraces() {
    options.put("format", "records");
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

  private void endBatch() {
    saved.putAll(marks.added());
    history = null;
  }

  private String line(String key, String value) {
    MessageFormat format = MessageFormat.of(options);
    if (history == null) {
      boolean hasBegun = marks != null;
      marks = new BatchMarks(name -> Optional.ofNullable(saved.get(name)));
      history = new TopicHistory(format, marks, hasBegun, change -> false);
    }
    ConsumerRecord<byte[], byte[]> message = MessageConverterTest.message(key, value);
    MessageChange change = new MessageConverter(input, input.shape(), format).convert(message);
    return new String(history.lineOf(change), UTF_8).replace('"', '\'');
  }
}
