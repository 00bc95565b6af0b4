package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Resume;
import java.math.BigDecimal;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** JSON is written with single quotes here. */
class MessageConverterTest {
  record Item(long id, String text, BigDecimal price, Map<String, String> tags) {}

  private MessageConverter converter = converter(Map.of("format", "debezium"), Resume.NONE);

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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          debezium | {'op':'u','before':null,'after':{'id':1,'tags':null}}
          debezium | {'op':'u','before':{'id':1,'text':''},'after':{'id':1,'tags':null}}
          json     | {'id':1,'tags':null,'__deleted':'false'}
          json     | {'id':1,'tags':null,'__op':'u'}
          """)
  void aNullThatMayMeanUnchangedIsNeitherTakenNorSkippedUnasked(String format, String event) {
    converter = converter(Map.of("format", format), Resume.SKIP_CHANGED);
    assertThatThrownBy(() -> line("{'id':1}", event))
        .hasMessageContainingAll("'tags'", "REPLICA IDENTITY FULL", "nulls=take");
    converter = converter(Map.of("format", format, "nulls", "take"), Resume.NONE);
    assertThat(line("{'id':1}", event)).startsWith("{'id':1,'tags':null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          debezium | {'op':'c','after':{'id':1,'tags':null}}
          debezium | {'op':'r','after':{'id':1,'tags':null}}
          debezium | {'op':'u','after':{'id':1,'text':null,'other':null}}
          debezium | {'op':'u','after':{'id':1,'tags':null},'source':{'connector':'mysql'}}
          json     | {'id':1,'tags':null}
          json     | {'id':1,'tags':null,'__op':'r'}
          """)
  void aNullThatCannotMeanUnchangedIsTaken(String format, String event) {
    converter = converter(Map.of("format", format), Resume.NONE);
    assertThat(line("{'id':1}", event)).contains(":null");
  }

  @Test
  void onlyAWideDecimalCanBeLeftOutOfAnUpdate() {
    String decimal =
        "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal',"
            + "'parameters':{'connect.decimal.precision':'%d'}";
    assertThat(updatedToNull("price", decimal.formatted(38))).isEqualTo("{'price':null}");
    assertThatThrownBy(() -> updatedToNull("price", decimal.formatted(78)))
        .hasMessageContaining("null in the column 'price'");
  }

  /** This is what binary.handling.mode=base64 sends for a large bytea that was left alone. */
  @Test
  @ExpectedToFail(value = "it is taken for a null text", withExceptions = AssertionError.class)
  void aNullInPlaceOfUnchangedBase64IsNotTakenForAString() {
    assertThatThrownBy(() -> updatedToNull("text", "'type':'string','optional':true"))
        .hasMessageContaining("null in the column 'text'");
  }

  @Test
  void eachMessageIsReadByItsOwnSchema() {
    String decimal =
        "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}";
    assertThat(typed("price", decimal.formatted(2), "'ZA=='")).isEqualTo("{'price':1.00}");
    assertThat(typed("price", decimal.formatted(2), "'/w=='")).isEqualTo("{'price':-0.01}");
    assertThat(typed("price", decimal.formatted(1), "'ZA=='")).isEqualTo("{'price':10.0}");
    assertThat(typed("price", "'type':'string'", "'1.50'")).isEqualTo("{'price':1.50}");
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
        "null",
        "{'op':'u'",
        "{'op':'u','after':null}",
        "{'id':1}",
        "{'op':'d'} {}",
        "{'op':'t'}"
      })
  void whatIsNoChangeEventIsRefusedByItsOffset(String value) {
    assertThatThrownBy(() -> line("{'id':1}", value))
        .hasMessageContainingAll("offset 5 of partition 3", "skip=3:5");
  }

  private static MessageConverter converter(Map<String, String> options, Resume choice) {
    return new MessageConverter(
        Input.of("items", Item.class, "id"), MessageFormat.of(options), choice);
  }

  private String typed(String field, String type, String value) {
    return typed("c", field, type, value);
  }

  private String updatedToNull(String field, String type) {
    return typed("u", field, type, "null");
  }

  private String typed(String operation, String field, String type, String value) {
    return line(
        "{'id':1}",
        """
        {'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':[{'field':'%s',%s}]}]},
         'payload':{'op':'%4$s','after':{'%1$s':%3$s}}}"""
            .formatted(field, type, value, operation));
  }

  private String line(String key, String value) {
    byte[] line = converter.lineOf(new ConsumerRecord<>("topic", 3, 5, json(key), json(value)));
    return new String(line, UTF_8).replace('"', '\'');
  }

  private static byte[] json(String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
  }
}
