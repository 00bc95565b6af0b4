package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.DebeziumSettings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written with single quotes here. */
class MessageConverterTest {
  record Item(long id, String text, BigDecimal price, Map<String, String> tags, byte[] hash) {}

  private static final Map<String, String> PLAIN = Map.of("format", "records");

  private MessageConverter converter = converter(Map.of("format", "debezium"));

  @Test
  void declaredColumnsAreCopiedAsTheyWereWritten() {
    assertThat(
            line(
                "{'id':1}",
                "{ 'after' : {'id':1 ,\n'other':[{}], 'text':'\\ud800ø, ' , 'price': -0.10e+400,'tags':{'a':\n'b'}\n}, 'op':'u'}\n"))
        .isEqualTo("{'id':1,'text':'\\ud800ø, ','price':-0.10e+400,'tags':{'a':\t'b'}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7",
        "{'id':7}",
        "{'schema':null,'payload':{'id':7}}",
        "{'schema':{'type':'int64'},'payload':7}"
      })
  void aTombstoneDeletesItsKey(String key) {
    assertThat(line(key, null)).isEqualTo("{'id':7,'deleted':true}");
  }

  @Test
  void aDeleteInAnOrderedInputHasANullValue() {
    Input<Item> input = Input.of("items", Item.class, "id").orderedBy("seen");
    converter =
        new MessageConverter(
            input,
            input.shape(),
            MessageFormat.of(Map.of("format", "debezium", "settings", RequiredSettingsTest.SOUND)));

    assertThat(line("{'id':7}", null))
        .isEqualTo("{'id':7,'seen':null,'deleted':true}")
        .isEqualTo(line("{'id':7}", "{'op':'d','before':{'id':7}}"));
  }

  @Test
  void aTableWithAnotherKeyIsRefused() {
    assertThatThrownBy(() -> line("{'shop':2,'id':1}", "{'op':'u','after':{'id':1}}"))
        .hasMessageContainingAll("[shop, id]", "is [id]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'__debezium_unavailable_value'",
        "['__debezium_unavailable_value']",
        "'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='"
      })
  void thePlaceholderIsRefusedOnlyInADeclaredColumn(String placeholder) {
    String event = "{'op':'u','after':{'id':1,'%s':" + placeholder + "}}";
    assertThat(line("{'id':1}", event.formatted("other"))).isEqualTo("{'id':1}");
    assertThatThrownBy(() -> line("{'id':1}", event.formatted("TEXT")))
        .hasMessageContaining("unchanged column 'TEXT'");
  }

  @ParameterizedTest
  @CsvSource({"hex,fbff", "base64,+/8=", "base64-url-safe,-_8="})
  void textFillsBytesOnlyInANamedEncoding(String mode, String text) {
    assertThatThrownBy(() -> typed("hash", "'type':'string'", "'" + text + "'"))
        .hasMessageContaining("binary.handling.mode");
    assertThatThrownBy(() -> line("1", "{'op':'c','after':{'id':1,'hash':'fbff'}}"))
        .hasMessageContaining("binary.handling.mode");
    converter = converter(Map.of("format", "debezium", "binary.handling.mode", mode));
    assertThat(typed("hash", "'type':'string'", "'" + text + "'")).endsWith("'hash':'+/8='}");
  }

  @Test
  void aDoubleThatMayBeARoundedDecimalFillsNoDecimal() {
    assertThat(typed("price", "'type':'double'", "0.29")).endsWith(":0.29}");
    String rounding =
        RequiredSettingsTest.SOUND.replace("{", "{\"decimal.handling.mode\": \"double\",");
    Input<Item> input = Input.of("items", Item.class, "id");
    converter =
        new MessageConverter(
            input,
            input.shape(),
            MessageFormat.of(
                Map.of(
                    "format",
                    "debezium",
                    "absent",
                    "text,tags,hash",
                    "settings",
                    DebeziumSettings.optionFor(rounding))));
    assertThat(typed("price", "'type':'int64'", "29")).endsWith(":29}");
    assertThatThrownBy(() -> typed("price", "'type':'double'", "0.29"))
        .hasMessageContaining("decimal.handling.mode=precise");
  }

  @Test
  void aNumericFieldHasOneUnitOfTime() {
    String millis = "'type':'int32','name':'io.debezium.time.Time'";
    String micros = "'type':'int64','name':'io.debezium.time.MicroTime'";
    assertThat(typed("price", micros, "9000")).endsWith(":9000}");
    assertThatThrownBy(() -> typed("price", millis, "9")).hasMessageContaining("time.unit");
    converter = converter(Map.of("format", "debezium", "time.unit", "millis"));
    assertThat(typed("price", micros, "9000"))
        .endsWith(":9}")
        .isEqualTo(typed("price", millis, "9"));
  }

  @Test
  void anIntervalsApproximateNumberFillsNoField() {
    String interval = "'type':'int64','name':'io.debezium.time.MicroDuration'";
    assertThatThrownBy(() -> typed("price", interval, "1000999"))
        .hasMessageContaining("interval.handling.mode=string");
  }

  @Test
  void aSmallDecimalsTextHasNoExponent() {
    String decimal =
        "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'10'}";
    assertThat(typed("text", decimal, "'AA=='")).endsWith(":'0.0000000000'}");
  }

  @Test
  void aTopicsFormatAndDebeziumsSettingsHaveNoDefault() {
    assertThatThrownBy(() -> MessageFormat.of(Map.of()))
        .hasMessageContainingAll("format=records", "format=debezium", "Flattened");
    assertThatThrownBy(() -> MessageFormat.of(Map.of("format", "debezium")))
        .hasMessageContainingAll(
            "skipped.operations=none",
            "snapshot",
            "replace.null.with.default=false",
            "REPLICA IDENTITY FULL",
            "DEFERRABLE",
            "--option settings=FILE");
  }

  @Test
  void aNullIsTakenUnlessItsUpdateDisprovesTheFullIdentity() {
    String event =
        "{'op':'u','before':%s,'after':{'id':1,'tags':null},'source':{'connector':'%s'}}";
    converter = converter(Map.of("format", "debezium", "nulls", "take"));
    assertThat(line("1", event.formatted("{'id':1}", "postgresql")))
        .isEqualTo("{'id':1,'tags':null}")
        .isEqualTo(line("1", event.formatted(null, "mysql")));
    assertThatThrownBy(() -> line("1", event.formatted(null, "postgresql")))
        .hasMessageContainingAll("'tags'", "REPLICA IDENTITY FULL", "partial_updates=skip");
    converter = converter(Map.of("format", "debezium", "partial_updates", "skip"));
    assertThat(line("1", event.formatted(null, "postgresql"))).isEmpty();
  }

  @Test
  void aNullWithoutAPlaceholderNeedsProofOfTheFullIdentityOrConsent() {
    String event =
        """
        {'schema':{'type':'struct','fields':[{'field':'before','type':'struct','fields':[
          {'field':'id','type':'int64','optional':false},{'field':'text','type':'string','optional':true}]}]},
         'payload':{'op':'%s','before':%s,'after':{'id':1,'%s':null},'source':{'connector':'postgresql'}}}""";
    String unproven = "{'id':1,'text':null}";
    converter = converter(Map.of("format", "debezium", "partial_updates", "skip"));
    for (String column : List.of("tags", "hash")) {
      assertThatThrownBy(() -> line("1", event.formatted("u", unproven, column)))
          .hasMessageContainingAll("'" + column + "'", "REPLICA IDENTITY FULL", "nulls=take");
      assertThat(line("1", event.formatted("u", "{'id':1,'text':'old'}", column)))
          .isEqualTo("{'id':1,'%s':null}", column)
          .isEqualTo(line("1", event.formatted("c", null, column)));
    }
    assertThat(line("1", event.formatted("u", unproven, "text"))).contains("'text':null");

    ConsumerRecord<byte[], byte[]> newKey = message("1", event.formatted("c", null, "tags"));
    newKey.headers().add("__debezium.oldkey", json("2"));
    assertThat(converter.convert(newKey).refusal).hasMessageContaining("nulls=take");
    converter = converter(Map.of("format", "debezium", "nulls", "take"));
    assertThat(converter.convert(newKey).line).isEqualTo(json("{'id':1,'tags':null}"));
  }

  @Test
  void aTimestampWithoutAZoneIsReadInTheDeclaredOne() {
    String type = "'type':'int64','name':'io.debezium.time.Timestamp'";
    String noon = "" + Instant.parse("2026-07-01T12:00:00Z").toEpochMilli();
    String twice = "" + Instant.parse("2026-10-25T02:30:00Z").toEpochMilli();
    assertThatThrownBy(() -> typed("text", type, noon)).hasMessageContaining("time.zone");
    converter = converter(Map.of("format", "debezium", "time.zone", "Europe/Oslo"));
    assertThat(typed("text", type, noon)).endsWith("'2026-07-01T10:00:00Z'}");
    assertThatThrownBy(() -> typed("text", type, twice)).hasMessageContaining("show twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'c','after':{'id':1,'text':'KDEseCk='}}",
        "{'op':'d','before':{'id':1}}",
        "{'schema':null,'payload':{'op':'r','after':{'id':1}}}"
      })
  void anEventWithoutItsSchemaStopsTheSource(String event) {
    assertThat(converter.convert(new ConsumerRecord<>("t", 3, 5, json("1"), json(event))).refusal)
        .hasMessageContainingAll("no schema", "schemas.enable=true", "submit a snapshot");
  }

  @Test
  void bytesDoNotFillAString() {
    assertThatThrownBy(() -> typed("text", "'type':'bytes'", "'aGk='"))
        .hasMessageContaining("byte[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'bytes','name':'io.debezium.data.Bits'",
        "'type':'int64','name':'io.debezium.time.MicroTime'",
        "'type':'int32','name':'com.example.Cents'"
      })
  void aTypeThatIsNotConvertedFillsNoStringAtAnyDepth(String type) {
    String value = type.contains("bytes") ? "'oA=='" : "7";
    assertThatThrownBy(() -> typed("text", type, value)).hasMessageContaining("cannot fill");
    String map = "'type':'map','keys':{'type':'string'},'values':{" + type + "}";
    assertThatThrownBy(() -> typed("tags", map, "{'a':" + value + "}"))
        .hasMessageContaining("cannot fill");
  }

  @Test
  void nestedValuesAreConverted() {
    record Price(String amount) {}
    record Offer(long id, List<Price> prices, Map<LocalDate, Price> byDay) {}
    Input<Offer> input = Input.of("offers", Offer.class, "id");
    converter =
        new MessageConverter(
            input,
            input.shape(),
            MessageFormat.of(
                Map.of(
                    "format",
                    "debezium",
                    "settings",
                    RequiredSettingsTest.SOUND,
                    "absent",
                    "prices,byDay")));
    String price =
        "{'type':'struct','fields':[{'field':'amount','type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}}]}";
    String day = "{'type':'int32','name':'org.apache.kafka.connect.data.Date'}";

    assertThat(typed("prices", "'type':'array','items':" + price, "[{'amount':'BNI=','x':1}]"))
        .endsWith("[{'amount':'12.34','x':1}]}");
    assertThat(
            typed(
                "byDay",
                "'type':'map','keys':" + day + ",'values':" + price,
                "[[1,{'amount':'BNI='}]]"))
        .endsWith("[{'key':'1970-01-02','value':{'amount':'12.34'}}]}");
  }

  @Test
  void anInfiniteDateOrTimeIsNoFiniteOne() {
    assertThatThrownBy(
            () -> typed("text", "'type':'int32','name':'io.debezium.time.Date'", "2146024644"))
        .hasMessageContaining("infinite");
    String micros = "'type':'int64','name':'io.debezium.time.MicroTimestamp'";
    assertThatThrownBy(() -> typed("price", micros, "9223372036825200000"))
        .hasMessageContaining("infinite");
  }

  /** The values are those of Debezium 3.7. */
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "int64,MicroTimestamp,9223372036854775807,infinite",
        "int64,MicroTimestamp,-9223372036854775808,infinite",
        "int64,NanoTimestamp,9223372036854775807,infinite",
        "int64,NanoTimestamp,null,nulls=take",
        "string,IsoTimestamp,'+292278994-08-16T23:00:00Z',infinite",
        "string,IsoTimestamp,'-292275055-05-16T23:00:00Z',infinite",
        "string,IsoDate,'+5877611-06-21Z',infinite",
        "string,IsoDate,'-5877611-06-22Z',infinite",
        "string,IsoTime,'00:00:00Z',24:00"
      })
  void aTimeThatMayStandForAnotherIsNotTaken(String type, String name, String value, String word) {
    String schema = "'type':'%s','name':'io.debezium.time.%s'".formatted(type, name);
    assertThatThrownBy(() -> typed("text", schema, value)).hasMessageContaining(word);
  }

  @Test
  void isoDatesAndTimesFillTheirFields() {
    record Sale(long id, LocalDate day, Instant at, String text) {}
    Input<Sale> input = Input.of("sales", Sale.class, "id");
    var options =
        Map.of(
            "format",
            "debezium",
            "settings",
            RequiredSettingsTest.SOUND,
            "absent",
            "day,at,text",
            "time.zone",
            "UTC");
    converter = new MessageConverter(input, input.shape(), MessageFormat.of(options));
    String iso = "'type':'string','name':'io.debezium.time.Iso%s'";

    assertThat(typed("day", iso.formatted("Date"), "'2027-01-05Z'")).endsWith("'2027-01-05'}");
    assertThat(typed("day", iso.formatted("Date"), "'-0043-03-15Z'")).endsWith("'-0043-03-15'}");
    assertThat(typed("text", iso.formatted("Time"), "'23:59:59Z'")).endsWith("'23:59:59Z'}");
    assertThat(typed("at", iso.formatted("Timestamp"), "'+294276-12-31T23:59:59Z'"))
        .endsWith("'+294276-12-31T23:59:59Z'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'op':'u','after':{'id':1,'text':'a'}", "'op':'d'"})
  void anUpdateOrADeleteNeedsItsOldRow(String change) {
    assertThatThrownBy(() -> line("1", "{" + change + ",'source':{'connector':'postgresql'}}"))
        .hasMessageContainingAll("no old row", "REPLICA IDENTITY FULL");
  }

  @Test
  void aWrappedRecordIsItsPayload() {
    converter = converter(PLAIN);
    for (String row : List.of("{'id':1,'text':'a'}", "{'id':1,'deleted':true}")) {
      assertThat(line(null, "{'schema':{'type':'struct','fields':[]},'payload':" + row + "}"))
          .isEqualTo(row);
    }
  }

  @Test
  void eachMessageIsReadByItsOwnSchema() {
    String decimal =
        "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}";
    assertThat(typed("price", decimal.formatted(2), "'ZA=='")).isEqualTo("{'id':1,'price':1.00}");
    assertThat(typed("price", decimal.formatted(2), "'/w=='")).isEqualTo("{'id':1,'price':-0.01}");
    assertThat(typed("price", decimal.formatted(1), "'ZA=='")).isEqualTo("{'id':1,'price':10.0}");
    assertThat(typed("price", "'type':'string'", "'1.50'")).isEqualTo("{'id':1,'price':1.50}");
    assertThatThrownBy(
            () -> typed("tags", "'name':'io.debezium.data.Json'", "'{},\\'deleted\\':true'"))
        .hasMessageContaining("not JSON");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "\0\0\0\0\1",
        "{'op':'u'",
        "{'op':'u','after':null}",
        "{'x':1}",
        "{'op':'d'} {}"
      })
  void whatIsNoChangeEventIsRefusedByItsOffset(String value) {
    assertThatThrownBy(() -> line("{'id':1}", value))
        .hasMessageContainingAll("offset 5 of partition 3", "skip=3:5");
  }

  @Test
  void aTruncationIsNotOfferedToBeSkippedAlone() {
    assertThatThrownBy(() -> line(null, "{'op':'t'}"))
        .hasMessageContainingAll("offset 5 of partition 3", "submit a snapshot")
        .hasMessageNotContaining("skip=3:5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1}",
        "{'id':1,'op':'d'}",
        "{'id':1,'tags':null,'__op':'u'}",
        "{'id':1,'__deleted':'false'}",
        "{'id':1,'__deleted':'true'}",
        "{'schema':{'type':'struct','fields':[]},'payload':{'id':1,'__op':'c'}}",
        "{'schema':{'type':'struct','fields':[]},'payload':null}",
        "null"
      })
  void aRowAmongEnvelopesStopsTheSourceAndIsNotOfferedToBeSkipped(String event) {
    assertThatThrownBy(() -> line("{'id':1}", event))
        .hasMessageContainingAll("offset 5 of partition 3", "ExtractNewRecordState")
        .hasMessageNotContaining("skip=3:5");
  }

  @Test
  void anEnvelopeAmongRecordsNeedsOnlyItsFormat() {
    ConsumerRecord<byte[], byte[]> message =
        message("1", "{'before':null,'after':{'id':1},'op':'c'}");
    message.headers().add("__debezium.context.connectorName", json("postgresql"));
    assertThat(converter(PLAIN).convert(message).refusal)
        .hasMessageContaining("format=debezium")
        .hasMessageNotContaining("ExtractNewRecordState");
  }

  @Test
  void aPlainRecordsMarkOfADeleteIsNeverIgnored() {
    String delete = "{'id':1,'__deleted':true}";
    converter = converter(PLAIN);
    assertThat(line("1", "{'id':1,'__op':'put'}")).isEqualTo("{'id':1,'__op':'put'}");
    assertThatThrownBy(() -> line("1", delete)).hasMessageContaining("deletedWhen");
    Input<Item> input = Input.of("items", Item.class, "id").deletedWhen("__deleted");
    converter = new MessageConverter(input, input.shape(), MessageFormat.of(PLAIN));
    assertThat(line("1", delete)).isEqualTo(delete);
  }

  /** The events here leave out the columns that do not matter to them. */
  private static MessageConverter converter(Map<String, String> options) {
    Map<String, String> all = new HashMap<>(options);
    all.put("settings", RequiredSettingsTest.SOUND);
    all.put("absent", "text,price,tags,hash");
    Input<Item> input = Input.of("items", Item.class, "id");
    return new MessageConverter(input, input.shape(), MessageFormat.of(all));
  }

  private String typed(String field, String type, String value) {
    return line(
        "{'id':1}",
        """
        {'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':[{'field':'%s',%s}]}]},
         'payload':{'op':'c','after':{'id':1,'%1$s':%3$s}}}"""
            .formatted(field, type, value));
  }

  private String line(String key, String value) {
    MessageChange change = converter.convert(message(key, value));
    if (change.refusal != null) {
      throw change.refusal;
    }
    return new String(change.line, UTF_8).replace('"', '\'');
  }

  /** Gives a bare event a schema, which names no column. */
  static ConsumerRecord<byte[], byte[]> message(String key, String value) {
    boolean isBareEvent = value != null && value.matches("(?s)\\{ ?'(op|before|after)'.*");
    String sent =
        isBareEvent ? "{'schema':{'type':'struct','fields':[]},'payload':" + value + "}" : value;
    return new ConsumerRecord<>("topic", 3, 5, json(key), json(sent));
  }

  private static byte[] json(String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
  }
}
