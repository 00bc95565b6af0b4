package dev.deltaforge.kafka;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.utils.Utils;

/** Asks for the present offsets of the partitions that a topic had when it was described. */
record Topic(Admin admin, TopicDescription description) {
  /**
   * How the brokers clean the topic: its {@code cleanup.policy} and {@code delete.retention.ms}.
   */
  record Cleanup(boolean compacts, boolean expires, long tombstoneMillis) {}

  static Topic describe(Admin admin, String name) throws InterruptedException, ExecutionException {
    return new Topic(admin, admin.describeTopics(List.of(name)).allTopicNames().get().get(name));
  }

  String id() {
    return description.topicId().toString();
  }

  /** Returns whether a position, which may be empty, is one in this topic. */
  boolean isThatOf(Map<String, String> position) {
    return new Offsets(id(), List.of()).isInTopicOf(position);
  }

  Cleanup cleanup() throws InterruptedException, ExecutionException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, description.name());
    Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    return new Cleanup(
        policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
        policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
        Long.parseLong(config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value()));
  }

  List<Node> replicas() {
    return description.partitions().stream()
        .flatMap(it -> it.replicas().stream())
        .filter(it -> !it.isEmpty())
        .distinct()
        .toList();
  }

  int partitions() {
    return description.partitions().size();
  }

  /** Returns whether Java's producer would now send a message's key to another partition. */
  boolean isStray(ConsumerRecord<byte[], byte[]> message) {
    return message.key() != null
        && message.partition() != Utils.toPositive(Utils.murmur2(message.key())) % partitions();
  }

  Offsets earliest() throws InterruptedException, ExecutionException {
    return new Offsets(
        id(),
        offsets(OffsetSpec.earliest(), IsolationLevel.READ_COMMITTED).next().stream()
            .map(it -> new OffsetAndMetadata(it.offset()))
            .toList());
  }

  /** A partition ends at its first open transaction, if it has one. */
  Offsets ends() throws InterruptedException, ExecutionException {
    return offsets(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
  }

  Offsets highWatermarks() throws InterruptedException, ExecutionException {
    return offsets(OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
  }

  private Offsets offsets(OffsetSpec which, IsolationLevel level)
      throws InterruptedException, ExecutionException {
    List<TopicPartition> ids =
        IntStream.range(0, partitions())
            .mapToObj(i -> new TopicPartition(description.name(), i))
            .toList();
    var found =
        admin
            .listOffsets(
                ids.stream().collect(Collectors.toMap(id -> id, id -> which)),
                new ListOffsetsOptions(level))
            .all()
            .get();
    return new Offsets(
        id(),
        ids.stream()
            .map(found::get)
            .map(it -> new OffsetAndMetadata(it.offset(), it.leaderEpoch(), ""))
            .toList());
  }
}
