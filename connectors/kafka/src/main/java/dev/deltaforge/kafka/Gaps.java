package dev.deltaforge.kafka;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Tells offsets that compaction has emptied from those of aborted messages and of transactions'
 * markers. A consumer hides both, so this fetches them with the client's lower layer.
 */
final class Gaps implements AutoCloseable {
  private static final int MARKER_BYTES = 1 << 10;
  private static final int PARTITION_BYTES = 256 << 10;
  private static final int RESPONSE_BYTES = 2 << 20;

  private final ClientSettings settings;
  private final Metrics metrics = new Metrics();
  private NetworkClient client;

  private record Gap(long first, long last) {}

  Gaps(ClientSettings settings) {
    this.settings = settings;
  }

  /** Returns whether the log lacks any offset that the batch has passed. */
  boolean showRemoval(TopicDescription topic, Offsets from, TopicReader.Fetched batch) {
    Map<Integer, Deque<Gap>> open = gapsOf(from, batch);
    while (!open.isEmpty()) {
      boolean hasMoved = false;
      for (FetchResponseData.PartitionData answer : fetchFromOneLeader(topic, open)) {
        if (answer.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
          return true;
        }
        Errors.forCode(answer.errorCode()).maybeThrow();
        Deque<Gap> gaps = open.get(answer.partitionIndex());
        for (RecordBatch stored : FetchResponse.recordsOrFail(answer).batches()) {
          if (gaps.isEmpty() || stored.lastOffset() < gaps.getFirst().first) {
            continue;
          }
          Gap gap = gaps.removeFirst();
          if (stored.baseOffset() > gap.first || !isWhole(stored)) {
            return true;
          } else if (stored.lastOffset() < gap.last) {
            gaps.addFirst(new Gap(stored.nextOffset(), gap.last));
          }
          hasMoved = true;
        }
      }
      if (!hasMoved) {
        throw new NetworkException("A broker did not send offsets again that it had sent.");
      }
      open.values().removeIf(Deque::isEmpty);
    }
    return false;
  }

  @Override
  public void close() {
    disconnect();
    metrics.close();
  }

  private void disconnect() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private static boolean isWhole(RecordBatch stored) {
    Integer count = stored.countOrNull();
    return stored.isControlBatch()
        || (count != null && count == stored.nextOffset() - stored.baseOffset());
  }

  private static Map<Integer, Deque<Gap>> gapsOf(Offsets from, TopicReader.Fetched batch) {
    long[] next = from.next().stream().mapToLong(OffsetAndMetadata::offset).toArray();
    Map<Integer, Deque<Gap>> gaps = new HashMap<>();
    for (var message : batch.messages()) {
      add(gaps, message.partition(), next[message.partition()], message.offset());
      next[message.partition()] = message.offset() + 1;
    }
    for (int partition = 0; partition < next.length; partition++) {
      add(gaps, partition, next[partition], batch.to().next().get(partition).offset());
    }
    return gaps;
  }

  private static void add(Map<Integer, Deque<Gap>> gaps, int partition, long from, long to) {
    if (from < to) {
      gaps.computeIfAbsent(partition, any -> new ArrayDeque<>()).add(new Gap(from, to - 1));
    }
  }

  private List<FetchResponseData.PartitionData> fetchFromOneLeader(
      TopicDescription topic, Map<Integer, Deque<Gap>> open) {
    Node leader = topic.partitions().get(open.keySet().iterator().next()).leader();
    if (leader == null || leader.isEmpty()) {
      throw new LeaderNotAvailableException("A partition has no leader.");
    }
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new HashMap<>();
    open.forEach(
        (partition, gaps) -> {
          if (leader.equals(topic.partitions().get(partition).leader())) {
            long first = gaps.getFirst().first;
            wanted.put(
                new TopicPartition(topic.name(), partition),
                new FetchRequest.PartitionData(
                    topic.topicId(),
                    first,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    first == gaps.getLast().last ? MARKER_BYTES : PARTITION_BYTES,
                    Optional.empty()));
          }
        });
    FetchResponse response;
    // A broker answers with nothing while a quota is used up, and the client then waits.
    do {
      response =
          send(
              leader,
              FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, wanted)
                  .setMaxBytes(RESPONSE_BYTES));
      response.error().maybeThrow();
    } while (response.data().responses().isEmpty() && response.throttleTimeMs() > 0);
    return response.data().responses().stream().flatMap(it -> it.partitions().stream()).toList();
  }

  private FetchResponse send(Node broker, FetchRequest.Builder fetch) {
    boolean isNew = client == null;
    if (isNew) {
      client = newClient();
    }
    try {
      if (!NetworkClientUtils.awaitReady(
          client, broker, Time.SYSTEM, ClientSettings.TIMEOUT.toMillis())) {
        throw new IOException("The broker " + broker + " does not answer.");
      }
      var request =
          client.newClientRequest(broker.idString(), fetch, Time.SYSTEM.milliseconds(), true);
      return (FetchResponse)
          NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      disconnect();
      if (isNew) {
        throw new NetworkException(e);
      }
      // The broker may have closed an idle connection.
      return send(broker, fetch);
    }
  }

  private NetworkClient newClient() {
    var config = new AdminClientConfig(settings.common());
    return ClientUtils.createNetworkClient(
        config,
        config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        metrics,
        "gaps",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        1,
        config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }
}
