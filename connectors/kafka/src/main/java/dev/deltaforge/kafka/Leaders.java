package dev.deltaforge.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Who leads each partition of a topic, as a broker sees it.
 *
 * @param inSync the live brokers that have an in-sync replica of any partition
 */
record Leaders(Uuid topicId, List<Partition> partitions, List<Node> inSync) {
  /** {@code leader} is null if there is none, and {@code epoch} is -1 if the broker has none. */
  record Partition(Node leader, int epoch, boolean isReplicated) {}

  /** Returns nothing if the broker does not know the topic. */
  static Optional<Leaders> in(MetadataResponse answer) {
    return answer.topicMetadata().stream()
        .filter(topic -> topic.error() == Errors.NONE)
        .findFirst()
        .map(topic -> of(topic, answer.brokersById()));
  }

  private static Leaders of(MetadataResponse.TopicMetadata topic, Map<Integer, Node> live) {
    return new Leaders(
        topic.topicId(),
        topic.partitionMetadata().stream()
            .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
            .map(
                it ->
                    new Partition(
                        it.leaderId.map(live::get).orElse(null),
                        it.leaderEpoch.orElse(-1),
                        it.replicaIds.size() > 1))
            .toList(),
        topic.partitionMetadata().stream()
            .flatMap(it -> it.inSyncReplicaIds.stream())
            .distinct()
            .map(live::get)
            .filter(Objects::nonNull)
            .toList());
  }

  /** Each change raises an epoch, adds a partition, or drops a broker that has ceased to answer. */
  boolean isNewerThan(Leaders other) {
    return age() == other.age() ? inSync.size() < other.inSync.size() : age() > other.age();
  }

  /** {@code other} may be null. */
  boolean isSameAs(Leaders other) {
    return other != null && topicId.equals(other.topicId) && partitions.equals(other.partitions);
  }

  boolean areAllElected() {
    return partitions.stream().allMatch(it -> it.leader != null);
  }

  Leaders confirmedBy(List<Node> brokers) {
    return new Leaders(topicId, partitions, brokers);
  }

  /** Returns whether these leaders, or later ones, gave the partitions' ends. */
  boolean gave(Offsets ends) {
    boolean gave =
        ends.topicId().equals(topicId.toString()) && ends.next().size() == partitions.size();
    for (int i = 0; gave && i < partitions.size(); i++) {
      gave = ends.next().get(i).leaderEpoch().orElse(Integer.MAX_VALUE) >= partitions.get(i).epoch;
    }
    return gave;
  }

  /** Returns a number that grows whenever a partition may have moved to another replica. */
  long elections() {
    return partitions.stream().filter(Partition::isReplicated).mapToLong(Partition::epoch).sum();
  }

  private long age() {
    return partitions.stream().mapToLong(it -> it.epoch + 2L).sum();
  }
}
