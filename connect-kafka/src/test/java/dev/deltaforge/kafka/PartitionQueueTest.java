package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PartitionQueueTest {
  @Test
  void aFetchBeyondThePartitionsShareIsTakenInPieces() throws InterruptedException {
    List<ConsumerRecord<byte[], byte[]>> log =
        LongStream.range(0, 10)
            .mapToObj(offset -> new ConsumerRecord<byte[], byte[]>("topic", 0, offset, null, null))
            .toList();
    long share = 3L * PartitionQueue.sizeOf(log.get(0));
    var queue = new PartitionQueue(new TopicPartition("topic", 0), new OffsetAndMetadata(0), 10);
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
}
