package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each event is a batch. JSON is written with single quotes, and a transaction's id is its LSN. */
class RowHistoryTest {
  record Item(long id, Optional<Long> n) {}

  private static final String OLD_ROW = "has an old row that is not";

  private final Input<Item> input = Input.of("items", Item.class, "id");
  private final Map<String, String> options =
      new HashMap<>(Map.of("format", "debezium", "settings", RequiredSettingsTest.SOUND));
  private final Map<String, String> saved = new HashMap<>();
  private String connector = "postgresql";
  private String type = "int64";
  private String snapshot = "true";
  private boolean isNullable;
  private boolean hasGap;
  private long offset;

  @Test
  void anOldRowMustBeTheLastOneOfItsKey() {
    send("r", 10, 1, null, "'n':1200");
    assertThatThrownBy(() -> send("u", 11, 1, "'n':12", "'n':13")).hasMessageContaining(OLD_ROW);
    assertThatThrownBy(() -> send("d", 11, 1, "'n':null", null)).hasMessageContaining(OLD_ROW);
    assertThatThrownBy(() -> send("c", 11, 1, null, "'n':1200"))
        .hasMessageContaining("already has");
    send("d", 11, 1, "'n':1200,'other':1", null);
    assertThatThrownBy(() -> send("d", 12, 1, "'n':1200", null)).hasMessageContaining(OLD_ROW);
  }

  @Test
  void aDeleteOfAKeyThatDebeziumHasMadeUpStops() {
    send("r", 10, 1, null, "'n':1");
    assertThatThrownBy(() -> send("d", 11, 0, "'n':1", null)).hasMessageContaining(OLD_ROW);
  }

  @Test
  void aNullableColumnsOldValueShowsThatAKeyIsNotMadeUp() {
    isNullable = true;
    assertThatThrownBy(() -> send("d", 11, 0, "'n':null", null)).hasMessageContaining(OLD_ROW);
    send("d", 11, 0, "'n':1", null);
  }

  @Test
  void eventsMayBeRepeatedFromAnyPointAndAnyNumberOfTimes() {
    List<Runnable> events =
        List.of(
            () -> send("c", 1, 0, null, "'n':1"),
            () -> send("u", 2, 0, "'n':1", "'n':2"),
            () -> send("d", 3, 0, "'n':2", null),
            () -> send("c", 4, 0, null, "'n':3"));
    for (int to = 1; to <= events.size(); to++) {
      for (int from = 0; from < to; from++) {
        events.subList(from, to).forEach(Runnable::run);
      }
    }
    assertThatThrownBy(() -> send("u", 5, 0, "'n':2", "'n':4")).hasMessageContaining(OLD_ROW);
  }

  @Test
  void aSnapshotMayOverlapTheStream() {
    send("r", (1L << 32) + 10, 1, null, "'n':3");
    send("c", 7, 1, null, "'n':1");
    send("u", 8, 1, "'n':1", "'n':3");
    assertThatThrownBy(() -> send("u", 11, 1, "'n':1", "'n':4")).hasMessageContaining(OLD_ROW);
    send("u", 11, 1, "'n':3", "'n':4");
  }

  @Test
  void aSnapshotThatBeginsAgainMustShowEachEarlierRow() {
    send("r", 10, 1, null, "'n':1");
    send("r", 10, 2, null, "'n':1");
    send("r", 20, 1, null, "'n':2");
    send("r", 20, 2, null, "'n':2");
    send("c", 21, 3, null, "'n':1");
    send("d", 22, 2, "'n':2", null);

    send("r", 30, 1, null, "'n':2");
    send("r", 30, 1, null, "'n':2");
    assertThatThrownBy(() -> send("c", 31, 4, null, "'n':1"))
        .hasMessageContainingAll("not shown 1 of", "snapshots=30");
    snapshot = "last";
    assertThatThrownBy(() -> send("r", 30, 5, null, "'n':1"))
        .hasMessageContaining("not shown 1 of");
    options.put("snapshots", "30");
    send("r", 30, 5, null, "'n':1");
    options.remove("snapshots");
    send("c", 31, 4, null, "'n':1");
  }

  @Test
  void aSnapshotsFirstRowMayBeItsOnlyOne() {
    send("r", 10, 1, null, "'n':1");
    snapshot = "first";
    send("r", 20, 1, null, "'n':2");
    send("c", 21, 2, null, "'n':1");
    assertThatThrownBy(() -> send("r", 30, 1, null, "'n':2"))
        .hasMessageContainingAll("not shown 1 of", "snapshots=30");
  }

  @Test
  void aColumnThatTakesTheNameOfTheLastOneIsAnotherColumn() {
    send("c", 1, 1, null, "'a':1,'n':1");
    send("c", 2, 2, null, "'b':1,'n':1");
    assertThatThrownBy(() -> send("c", 3, 3, null, "'b':1,'cents':1,'n':0"))
        .hasMessageContainingAll("[n]", "altered=0:2");
  }

  @Test
  void eventsThatWentUnseenAreNoEvidence() {
    send("c", 1, 1, null, "'n':1");
    hasGap = true;
    send("c", 2, 2, null, "'n':1");
    hasGap = false;
    send("u", 3, 1, "'n':5", "'n':6");
    options.put("skip", "0:3");
    send("u", 4, 1, "'n':6", "'n':7");
    send("u", 5, 1, "'n':7", "'n':8");
    offset += 5;
    send("u", 6, 1, "'n':9", "'n':10");
  }

  @Test
  void aReloadJudgesOnlyWhatIsNew() {
    send("c", 1, 1, null, "'n':1");
    send("u", 2, 1, "'n':1", "'n':2");
    offset = 0;
    send("c", 1, 1, null, "'n':1");
    send("u", 2, 1, "'n':1", "'n':2");
    assertThatThrownBy(() -> send("u", 3, 1, "'n':1", "'n':3")).hasMessageContaining(OLD_ROW);
  }

  @Test
  void aReloadMarksAllOffsetsThatWereNotJudged() {
    var marks = new BatchMarks(key -> Optional.ofNullable(saved.get(key)));
    assertThat(RowHistory.unjudgedBefore(at(7), marks)).isEqualTo(7);
    send("c", 1, 1, null, "'n':1");
    send("c", 2, 2, null, "'n':1");
    marks = new BatchMarks(key -> Optional.ofNullable(saved.get(key)));
    assertThat(RowHistory.unjudgedBefore(at(7), marks)).isEqualTo(5);
    assertThat(RowHistory.unjudgedBefore(at(1), marks)).isZero();
  }

  @Test
  void onlyADeclaredColumnMustKeepItsTypeAndPlace() {
    send("c", 1, 1, null, "'a':1,'n':1,'b':1");
    send("c", 2, 2, null, "'n':1,'b':1,'a':1,'c':1");
    assertThatThrownBy(() -> send("c", 3, 3, null, "'b':1,'a':1,'c':1,'n':0"))
        .hasMessageContainingAll("[n]", "altered=0:2");
    type = "int32";
    assertThatThrownBy(() -> send("c", 3, 3, null, "'n':1")).hasMessageContaining("altered=0:2");
    options.put("altered", "0:2");
    send("c", 3, 3, null, "'n':1");
    type = "int64";
    send("c", 1, 1, null, "'a':1,'n':1,'b':1");
  }

  @Test
  void aColumnMayNotReturnToAnEarlierType() {
    send("c", 1, 1, null, "'n':1");
    type = "int32";
    options.put("altered", "0:1");
    send("c", 2, 2, null, "'n':1");
    type = "int64";
    assertThatThrownBy(() -> send("c", 3, 3, null, "'n':1"))
        .hasMessageContaining("altered=0:1,0:2");
  }

  @Test
  void aSkippedMessageHidesNoChangeOfColumnsOrOfOtherRows() {
    send("c", 1, 1, null, "'n':1");
    options.put("skip", "0:1");
    send("c", 2, 2, null, "'n':'bad'");
    assertThatThrownBy(() -> send("u", 3, 1, "'n':100", "'n':2")).hasMessageContaining(OLD_ROW);
    type = "int32";
    assertThatThrownBy(() -> send("c", 3, 3, null, "'n':1")).hasMessageContaining("altered=0:2");

    options.put("skip", "0:0-2");
    send("c", 3, 3, null, "'n':1");
    send("u", 4, 1, "'n':100", "'n':2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb", "sqlserver", "oracle"})
  void anotherDatabasesOldRowsAreCheckedByTheirTimes(String database) {
    connector = database;
    send("r", 10, 1, null, "'n':2");
    assertThatThrownBy(() -> send("u", 11, 1, "'n':200", "'n':3")).hasMessageContaining(OLD_ROW);
    send("u", 9, 1, "'n':0", "'n':1");
    send("u", 11, 1, "'n':1", "'n':2");
    for (int again = 0; again < 2; again++) {
      send("u", 12, 1, "'n':2", "'n':3");
      send("u", 12, 1, "'n':3", "'n':4");
    }
    assertThatThrownBy(() -> send("c", 13, 1, null, "'n':5")).hasMessageContaining("already has");
    send("d", 13, 1, "'n':4", null);
  }

  @Test
  void onlyABinaryLogsOldNullIsEvidence() {
    connector = "mysql";
    send("c", 1, 1, null, "'n':1");
    assertThatThrownBy(() -> send("d", 2, 1, "'n':null", null)).hasMessageContaining(OLD_ROW);
    connector = "sqlserver";
    send("d", 2, 1, "'n':null", null);
  }

  /** MySQL sent these values. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          double | 1.23457 | 1.2345678
          string','name':'io.debezium.data.Json | '[1, 2]' | '[1,2]'
          string','name':'io.debezium.time.ZonedTimestamp | '2027-01-02T03:04:05.12Z' | '2027-01-02T03:04:05.120000Z'
          """)
  void aSnapshotMaySpellAValueOtherwiseThanTheLog(String schema, String read, String logged) {
    connector = "mysql";
    type = schema;
    send("r", 1, 1, null, "'n':" + read);
    send("u", 2, 1, "'n':" + logged, "'n':2.5");
    assertThatThrownBy(() -> send("d", 3, 1, "'n':250.0", null)).hasMessageContaining(OLD_ROW);
  }

  @Test
  void theNameOfAnInnerArrayIsNoValue() {
    assertThatThrownBy(() -> send("c", 1, 1, null, "'n':['[Ljava.lang.String;@5e9f23b4']"))
        .hasMessageContainingAll("several dimensions", "skip=0:0");
    assertThatThrownBy(() -> send("c", 1, 1, null, "'n':[null,null]"))
        .hasMessageContainingAll("several dimensions", "nulls=take");
    send("c", 1, 1, null, "'n':[null,1]");
  }

  private void send(String op, long lsn, long id, String before, String after) {
    boolean isPostgres = connector.equals("postgresql");
    String value =
        """
        {'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':[{'field':'n','type':'%s'}]},
          {'field':'before','type':'struct','fields':[{'field':'n','type':'%1$s','optional':%7$s}]}]},
         'payload':{'op':'%s','before':%s,'after':%s,'ts_ms':%9$d,'source':{'connector':'%8$s','lsn':%d,'txId':%5$d,'ts_ms':%10$d,'snapshot':'%s'}}}"""
            .formatted(
                type,
                op,
                rowOf(id, before),
                rowOf(id, after),
                lsn,
                snapshot,
                isNullable,
                connector,
                isPostgres ? 0 : lsn,
                isPostgres ? 1 : lsn);
    var message =
        new ConsumerRecord<>(
            "t", 0, offset, ("" + id).getBytes(UTF_8), value.replace('\'', '"').getBytes(UTF_8));
    MessageFormat format = MessageFormat.of(options);
    MessageChange change = new MessageConverter(input, input.shape(), format).convert(message);
    if (change.refusal != null) {
      throw change.refusal;
    }
    var marks = new BatchMarks(key -> Optional.ofNullable(saved.get(key)));
    List<String> fields = input.shape().names();
    var rows = new RowHistory(marks, fields, at(offset), /* startsOver= */ false, !hasGap);
    var unused = new TopicHistory(format, marks, offset > 0, rows::beginsProof).lineOf(change);
    new ColumnHistory(format, marks, fields).check(change);
    rows.check(change);
    rows.reach(at(offset + 1), format.connector());
    offset++;
    saved.putAll(marks.added());
  }

  private static String rowOf(long id, String columns) {
    return columns == null ? "null" : "{'id':%d,%s}".formatted(id, columns);
  }

  private static Offsets at(long offset) {
    return new Offsets("id", List.of(new OffsetAndMetadata(offset)));
  }
}
