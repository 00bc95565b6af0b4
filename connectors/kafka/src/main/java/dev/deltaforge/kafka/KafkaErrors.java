package dev.deltaforge.kafka;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Words the failures with which a source stops at a message. */
final class KafkaErrors {
  /** The way past events from which the table's rows cannot be told. */
  static final String START_FROM_TABLE =
      "remove the source, submit a snapshot of the table, and add the source again with --option skip=PARTITION:0-LAST for all messages from before that snapshot";

  private KafkaErrors() {}

  static DeltaForgeException at(ConsumerRecord<?, ?> message, String problem, String cure) {
    return new DeltaForgeException(
        ErrorCode.BAD_INPUT,
        "%s %s. The source has stopped. %s.".formatted(nameOf(message), problem, cure));
  }

  static String addAgainWith(String option) {
    return "remove the source and add it again with --option " + option;
  }

  static String nameOf(ConsumerRecord<?, ?> message) {
    return "The message at offset %d of partition %d of the topic '%s'"
        .formatted(message.offset(), message.partition(), message.topic());
  }
}
