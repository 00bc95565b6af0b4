package dev.deltaforge.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A source's position in a topic.
 *
 * @param topicId tells the topic from an earlier one of its name
 * @param next for each partition, the next offset and the leader epoch in which it was reached. By
 *     that epoch a broker can tell that it has lost messages, even if others now have their offsets
 */
record Offsets(String topicId, List<OffsetAndMetadata> next) {
  private static final String TOPIC_ID = "topic_id";
  private static final String OFFSETS = "offsets";
  private static final String EPOCHS = "epochs";

  static Offsets of(Map<String, String> position) {
    String[] offsets = position.get(OFFSETS).split(" ", -1);
    String[] epochs = position.get(EPOCHS).split(" ", -1);
    List<OffsetAndMetadata> next = new ArrayList<>();
    for (int i = 0; i < offsets.length; i++) {
      Optional<Integer> epoch = Optional.of(Integer.parseInt(epochs[i])).filter(it -> it >= 0);
      next.add(new OffsetAndMetadata(Long.parseLong(offsets[i]), epoch, ""));
    }
    return new Offsets(position.get(TOPIC_ID), next);
  }

  /** Returns whether any message lies before a position, which may be empty. */
  static boolean hasBegun(Map<String, String> position) {
    return !position.isEmpty() && of(position).sum() > 0;
  }

  /** Returns how many offsets lie before these. */
  long sum() {
    return next.stream().mapToLong(OffsetAndMetadata::offset).sum();
  }

  /** Returns whether a position, which may be empty, is one in this topic. */
  boolean isInTopicOf(Map<String, String> position) {
    return topicId.equals(position.get(TOPIC_ID));
  }

  /** Returns the first offsets from here on that the topic still has. */
  Offsets notBefore(Offsets earliest) {
    return new Offsets(
        topicId,
        IntStream.range(0, next.size())
            .mapToObj(i -> (isBefore(earliest, i) ? earliest.next : next).get(i))
            .toList());
  }

  /** Returns how far a position has come in these partitions. One of another topic is at 0. */
  Offsets reachedBy(Map<String, String> position) {
    List<OffsetAndMetadata> reached = isInTopicOf(position) ? of(position).next : List.of();
    return new Offsets(topicId, reached.stream().limit(next.size()).toList())
        .withPartitions(next.size());
  }

  long offsetOf(int partition) {
    return next.get(partition).offset();
  }

  String epochs() {
    return join(it -> it.leaderEpoch().orElse(-1));
  }

  /** Returns the ranges of offsets from here up to later ones. */
  Stream<MessageFormat.Range> rangesUpTo(Offsets later) {
    return IntStream.range(0, next.size())
        .filter(i -> isBefore(later, i))
        .mapToObj(
            i -> new MessageFormat.Range(i, next.get(i).offset(), later.next.get(i).offset() - 1));
  }

  /** A new partition is read from offset 0, so that the loss of its first messages shows. */
  Offsets withPartitions(int count) {
    List<OffsetAndMetadata> all = new ArrayList<>(next);
    all.addAll(Collections.nCopies(count - next.size(), new OffsetAndMetadata(0)));
    return new Offsets(topicId, all);
  }

  Map<String, String> position() {
    return Map.of(TOPIC_ID, topicId, OFFSETS, join(OffsetAndMetadata::offset), EPOCHS, epochs());
  }

  private boolean isBefore(Offsets other, int partition) {
    return next.get(partition).offset() < other.next.get(partition).offset();
  }

  private String join(Function<OffsetAndMetadata, Number> part) {
    return next.stream().map(part).map(Number::toString).collect(Collectors.joining(" "));
  }
}
