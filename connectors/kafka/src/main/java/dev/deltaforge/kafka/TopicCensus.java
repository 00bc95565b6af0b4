package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.formats.ingest.HashFile;
import dev.deltaforge.formats.ingest.KeyCensus;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/** Compares the keys of a topic's messages with those of the input. For one thread. */
final class TopicCensus implements Closeable {
  /** Each costs a parse. A key that is left out after so many can only add to the doubt. */
  private static final int MOST_BAD_KEYS = 10_000;

  private static final int LINES_IN_A_RETRY = 1000;

  private final KeyCensus census;
  private final HashFile inPartitions = new HashFile();
  private final MessageConverter converter;
  private final int partitions;
  private int badKeys;
  private boolean mayHaveMovedKeys;

  TopicCensus(Intake intake, MessageFormat format, int partitions) throws IOException {
    this.partitions = partitions;
    converter = new MessageConverter(intake.input(), intake.fields(), format, intake.choice());
    census = intake.census();
  }

  /** Returns whether Kafka's own partitioner would send the message's key elsewhere. */
  static boolean isStray(ConsumerRecord<byte[], byte[]> message, int partitions) {
    return message.key() != null
        && BuiltInPartitioner.partitionForKey(message.key(), partitions) != message.partition();
  }

  void add(List<ConsumerRecord<byte[], byte[]>> messages) {
    for (var message : messages) {
      if (message.key() != null) {
        inPartitions.add(TakenKeys.hashOf(message));
        mayHaveMovedKeys |= isStray(message, partitions);
      }
    }
    mention(messages.stream().flatMap(it -> converter.linesOfKey(it).stream()).toList());
  }

  long countUnmentioned() {
    return census.countUnmentioned();
  }

  long countVanished(TakenKeys taken, Offsets earliest) {
    return taken.countVanished(inPartitions, earliest);
  }

  /**
   * Returns false if each key lies where Kafka's own partitioner would send its tombstone. That
   * ends when a topic grows, and nothing shows where another partitioner sends a key.
   */
  boolean mayHaveMovedKeys() {
    return mayHaveMovedKeys;
  }

  @Override
  public void close() throws IOException {
    try (inPartitions) {
      census.close();
    }
  }

  /** A key that the input cannot have mentions none of its records, so it is left out. */
  private void mention(List<byte[]> all) {
    Deque<List<byte[]>> parts = new ArrayDeque<>(List.of(all));
    while (!parts.isEmpty()) {
      List<byte[]> lines = parts.remove();
      try {
        if (!lines.isEmpty()) {
          census.mention(List.of(MessageLines.of(lines)));
        }
      } catch (BatchRefusedException e) {
        int bad = (int) e.badLine().orElseThrow(() -> e).place().number() - 1;
        parts.add(lines.subList(0, bad));
        if (++badKeys <= MOST_BAD_KEYS) {
          for (int from = bad + 1; from < lines.size(); from += LINES_IN_A_RETRY) {
            parts.add(lines.subList(from, Math.min(lines.size(), from + LINES_IN_A_RETRY)));
          }
        }
      }
    }
  }
}
