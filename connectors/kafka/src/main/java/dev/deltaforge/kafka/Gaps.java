package dev.deltaforge.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Tells offsets that compaction has emptied from those of aborted messages and of transactions'
 * markers. A consumer hides both, so this fetches them again, and reads only the batches' headers.
 */
final class Gaps implements TombstoneGuard.Log {
  private static final int MARKER_BYTES = 1 << 10;
  private static final int PARTITION_BYTES = 256 << 10;
  private static final int RESPONSE_BYTES = 2 << 20;

  private final Brokers brokers;
  private final String topic;
  private Leaders leaders;

  record Gap(long first, long last) {}

  Gaps(Brokers brokers, String topic, Leaders leaders) {
    this.brokers = brokers;
    this.topic = topic;
    this.leaders = leaders;
  }

  @Override
  public long elections() throws InterruptedException {
    leaders = brokers.leaders();
    return leaders.elections();
  }

  @Override
  public boolean lacksOffsets(Offsets from, TopicReader.Fetched batch) throws InterruptedException {
    Map<Integer, Deque<Gap>> open = gapsOf(from, batch);
    for (long deadline = Brokers.deadline(); !open.isEmpty(); ) {
      boolean hasMoved = false;
      for (FetchResponseData.PartitionData answer : fetchFromOneLeader(open)) {
        Deque<Gap> gaps = open.get(answer.partitionIndex());
        Gap first = gaps.getFirst();
        if (!explains(answer, gaps)) {
          return true;
        }
        hasMoved |= !first.equals(gaps.peekFirst());
      }
      if (hasMoved) {
        deadline = Brokers.deadline();
      } else {
        Brokers.awaitRetry(deadline, "A broker does not send offsets again that it has sent.");
        leaders = brokers.leaders();
      }
      open.values().removeIf(Deque::isEmpty);
    }
    return false;
  }

  /**
   * Removes the gaps that an answer shows to be markers or aborted messages, and returns false at
   * any other. The consumer may have read another replica, which had compacted what this one has.
   */
  static boolean explains(FetchResponseData.PartitionData answer, Deque<Gap> gaps) {
    if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return false;
    }
    List<FetchResponseData.AbortedTransaction> aborted =
        new ArrayList<>(Objects.requireNonNullElse(answer.abortedTransactions(), List.of()));
    for (RecordBatch stored : FetchResponse.recordsOrFail(answer).batches()) {
      Predicate<FetchResponseData.AbortedTransaction> isItsOwn =
          it -> it.producerId() == stored.producerId() && it.firstOffset() <= stored.baseOffset();
      if (stored.isControlBatch()) {
        aborted.removeIf(isItsOwn);
      }
      if (gaps.isEmpty() || stored.lastOffset() < gaps.getFirst().first) {
        continue;
      }
      Gap gap = gaps.removeFirst();
      boolean isHidden =
          stored.isControlBatch()
              || (isWhole(stored)
                  && stored.isTransactional()
                  && aborted.stream().anyMatch(isItsOwn));
      if (stored.baseOffset() > gap.first || !isHidden) {
        return false;
      } else if (stored.lastOffset() < gap.last) {
        gaps.addFirst(new Gap(stored.nextOffset(), gap.last));
      }
    }
    return true;
  }

  /** Compaction may leave an empty batch. */
  private static boolean isWhole(RecordBatch stored) {
    Integer count = stored.countOrNull();
    return count != null && count == stored.nextOffset() - stored.baseOffset();
  }

  private static Map<Integer, Deque<Gap>> gapsOf(Offsets from, TopicReader.Fetched batch) {
    long[] next = from.next().stream().mapToLong(OffsetAndMetadata::offset).toArray();
    Map<Integer, Deque<Gap>> gaps = new HashMap<>();
    for (var message : batch.messages()) {
      add(gaps, message.partition(), next[message.partition()], message.offset());
      next[message.partition()] = message.offset() + 1;
    }
    for (int partition = 0; partition < next.length; partition++) {
      add(gaps, partition, next[partition], batch.to().offsetOf(partition));
    }
    return gaps;
  }

  private static void add(Map<Integer, Deque<Gap>> gaps, int partition, long from, long to) {
    if (from < to) {
      gaps.computeIfAbsent(partition, any -> new ArrayDeque<>()).add(new Gap(from, to - 1));
    }
  }

  /** A broker that no longer leads under the epoch sends no records. */
  private List<FetchResponseData.PartitionData> fetchFromOneLeader(Map<Integer, Deque<Gap>> open) {
    Node leader = leaders.partitions().get(open.keySet().iterator().next()).leader();
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new HashMap<>();
    open.forEach(
        (number, gaps) -> {
          Leaders.Partition partition = leaders.partitions().get(number);
          if (leader.equals(partition.leader())) {
            long first = gaps.getFirst().first;
            wanted.put(
                new TopicPartition(topic, number),
                new FetchRequest.PartitionData(
                    leaders.topicId(),
                    first,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    first == gaps.getLast().last ? MARKER_BYTES : PARTITION_BYTES,
                    Optional.of(partition.epoch()).filter(it -> it >= 0)));
          }
        });
    var fetch =
        FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(RESPONSE_BYTES);
    return brokers.send(leader, fetch, ClientSettings.TIMEOUT.dividedBy(2)).stream()
        .flatMap(it -> ((FetchResponse) it).data().responses().stream())
        .flatMap(it -> it.partitions().stream())
        .toList();
  }
}
