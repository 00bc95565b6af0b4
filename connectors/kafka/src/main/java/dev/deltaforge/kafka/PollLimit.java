package dev.deltaforge.kafka;

import java.time.Duration;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Ends a poll once it has unpacked enough, which no setting of a consumer can: a few compressed
 * kilobytes may hold a gigabyte. A consumer whose deserializer throws returns the messages before
 * that one, and its next poll starts with that one. For the consumer's thread.
 */
final class PollLimit implements Deserializer<byte[]> {
  private long bytesLeft;

  /** Tells a message's value from the next message, since either may lack a key or a value. */
  private Headers lastMessage;

  /** Polls a consumer that has this for its keys and values. The first message always passes. */
  ConsumerRecords<byte[], byte[]> poll(
      Consumer<byte[], byte[]> consumer, Duration timeout, long aboutBytes) {
    bytesLeft = aboutBytes;
    return consumer.poll(timeout);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Two messages may have equal headers.
  public byte[] deserialize(String topic, Headers headers, byte[] data) {
    if (headers != lastMessage) {
      if (bytesLeft < 0) {
        throw new IllegalStateException("The poll is full.");
      }
      lastMessage = headers;
      bytesLeft -= PartitionQueue.sizeOf(headers);
    }
    return deserialize(topic, data);
  }

  @Override
  public byte[] deserialize(String topic, byte[] data) {
    bytesLeft -= data == null ? 0 : data.length;
    return data;
  }
}
