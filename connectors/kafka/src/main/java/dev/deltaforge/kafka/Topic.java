package dev.deltaforge.kafka;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Asks for the present offsets of the partitions that a topic had when it was described. */
record Topic(Admin admin, TopicDescription description) {
  static Topic describe(Admin admin, String name) throws InterruptedException, ExecutionException {
    return new Topic(admin, admin.describeTopics(List.of(name)).allTopicNames().get().get(name));
  }

  String id() {
    return description.topicId().toString();
  }

  int partitions() {
    return description.partitions().size();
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
