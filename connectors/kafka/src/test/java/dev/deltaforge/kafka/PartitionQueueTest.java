package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PartitionQueueTest {
  private final ReadMemory memory = new ReadMemory(100_000, 100);

  @AfterEach
  void close() {
    memory.close();
  }

  @Test
  void headersCountTowardAMessagesSize() {
    assertThat(PartitionQueue.sizeOf(withHeaderOf(80_000))).isGreaterThan(80_000);
  }

  @Test
  void largeMessagesBeyondTheBudgetAreFetchedAgainInTheirTurn() throws InterruptedException {
    ConsumerRecord<byte[], byte[]> large = withHeaderOf((int) (memory.bytes() * 2 / 3));
    PartitionQueue first = offer(queueUpTo(1), large);
    PartitionQueue second = offer(queueUpTo(1), large);

    assertThat(first.head()).isSameAs(large);
    assertThat(second.head()).isNull();
    assertThat(second.headTimestamp()).isEqualTo(large.timestamp());
    assertThat(second.position().offset()).isZero();
    assertThat(second.isDeferring()).isTrue();

    second.demand();
    assertThat(second.isDeferring()).isFalse();
    assertThat(offer(second, large).take()).isSameAs(large);
    assertThat(first.take()).isSameAs(large);
    assertThat(offer(queueUpTo(1), large).head()).as("the room is free again").isSameAs(large);
  }

  @Test
  void manySourcesShareTheMemoryOfTwo() {
    try (var second = new ReadMemory(100_000, 1);
        var third = new ReadMemory(100_000, 1)) {
      assertThat(memory.bytes() + second.bytes() + third.bytes()).isLessThanOrEqualTo(200_000);
    }
    assertThat(memory.bytes()).isEqualTo(100_000);
  }

  @Test
  void aFetchBeyondThePartitionsShareIsTakenInPieces() throws InterruptedException {
    List<ConsumerRecord<byte[], byte[]>> log =
        LongStream.range(0, 10)
            .mapToObj(offset -> new ConsumerRecord<byte[], byte[]>("topic", 0, offset, null, null))
            .toList();
    long share = 3L * PartitionQueue.sizeOf(log.get(0));
    PartitionQueue queue = queueUpTo(10);
    List<ConsumerRecord<byte[], byte[]>> taken = new ArrayList<>();

    for (int from = 0; !queue.isFetched(); ) {
      from = (int) queue.add(log.subList(from, 10), new OffsetAndMetadata(10), share).offset();
      assertThat(queue.queuedBytes()).isLessThanOrEqualTo(share);
      while (queue.awaitHead(Duration.ZERO) && queue.head() != null) {
        taken.add(queue.take());
      }
      assertThat(queue.position().offset()).isEqualTo(taken.size());
    }

    assertThat(taken).isEqualTo(log);
  }

  private PartitionQueue queueUpTo(long end) {
    return new PartitionQueue(
        new TopicPartition("topic", 0), new OffsetAndMetadata(0), end, memory);
  }

  private PartitionQueue offer(PartitionQueue queue, ConsumerRecord<byte[], byte[]> message)
      throws InterruptedException {
    queue.add(List.of(message), new OffsetAndMetadata(1), memory.bytesForEachPartition());
    assertThat(queue.awaitHead(Duration.ZERO)).isTrue();
    return queue;
  }

  private static ConsumerRecord<byte[], byte[]> withHeaderOf(int bytes) {
    var message = new ConsumerRecord<byte[], byte[]>("topic", 0, 0, null, null);
    message.headers().add("trace", new byte[bytes]);
    return message;
  }
}
