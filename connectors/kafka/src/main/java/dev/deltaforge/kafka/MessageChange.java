package dev.deltaforge.kafka;

import dev.deltaforge.errors.DeltaForgeException;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What one message says by itself. {@link MessageConverter} fills it in, and {@link TopicHistory}
 * judges it by the messages before it. A field that does not apply is null.
 */
final class MessageChange {
  final ConsumerRecord<byte[], byte[]> message;

  /** Has no line feed, and is empty if the message changes nothing. */
  byte[] line = {};

  /** A tombstone's line if the quotes around its key are those of JSON. */
  byte[] lineIfJson;

  /** Whether only the message's key says which record is deleted. */
  boolean isTombstone;

  /** How the message's key names the record or row in its value. */
  MessageKeys.Form keyForm;

  /** See {@link ChangeEvent#snapshot}. */
  String snapshot;

  /** See {@link ChangeEvent#endsSnapshot}. */
  boolean endsSnapshot;

  /** See {@link ChangeEvent#mayBeWholeSnapshot}. */
  boolean mayBeWholeSnapshot;

  /** Whether the operator has had it left out. */
  boolean isSkipped;

  /** Whether so were all before it in its partition, as when a snapshot has been submitted. */
  boolean startsAnew;

  RowEvent row;
  ColumnHistory.Layout layout;

  /** Whether {@link ColumnHistory} has passed a change of columns on the operator's word. */
  boolean isAltered;

  DeltaForgeException refusal;

  MessageChange(ConsumerRecord<byte[], byte[]> message) {
    this.message = message;
  }
}
