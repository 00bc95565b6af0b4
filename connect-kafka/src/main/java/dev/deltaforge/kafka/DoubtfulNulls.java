package dev.deltaforge.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.kafka.PayloadReader.Payload;
import java.io.IOException;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Finds the events in which a null may mean "unchanged". PostgreSQL's log omits a large value that
 * an update left alone, unless the table has the full replica identity. Debezium fills the gap with
 * its placeholder if that fits the column's type, and otherwise with null.
 */
final class DoubtfulNulls {
  private static final String POSTGRES = "postgresql";

  private DoubtfulNulls() {}

  static boolean mayBeIn(ConsumerRecord<?, ?> message, Payload event) throws IOException {
    JsonSpan source = event.value().fields().get("source");
    return (source == null || source.text("connector").equals(POSTGRES))
        && mayBeUpdate(message, event.value().text("op"))
        && !provesFullIdentity(event);
  }

  /** A flattened event has no old row. Without Debezium's marks, it is a plain record. */
  static boolean mayBeInFlattened(ConsumerRecord<?, ?> message, JsonSpan record)
      throws IOException {
    Header connector = message.headers().lastHeader("__debezium.context.connectorName");
    String operation = record.text("__op");
    boolean mayBePostgres =
        connector == null
            ? !operation.isEmpty() || record.fields().containsKey(MessageConverter.DELETED)
            : Arrays.equals(connector.value(), POSTGRES.getBytes(UTF_8));
    return mayBePostgres && mayBeUpdate(message, operation);
  }

  /** An update of the key arrives as a delete, and a create with a header. */
  private static boolean mayBeUpdate(ConsumerRecord<?, ?> message, String operation) {
    return operation.equals("c")
        ? message.headers().lastHeader("__debezium.oldkey") != null
        : !operation.equals("r");
  }

  /**
   * Other identities send an old row too, when one of their columns changes. Those columns are NOT
   * NULL, so only the full identity gives the old value of a nullable column.
   */
  private static boolean provesFullIdentity(Payload event) {
    JsonSpan before = event.value().fields().get("before");
    ConnectType row = event.type().child("before");
    return before != null
        && before.fields().entrySet().stream()
            .anyMatch(it -> !it.getValue().isNull() && row.child(it.getKey()).defaultsToNull());
  }
}
