package dev.deltaforge.kafka;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Tells whether compaction may have removed tombstones before they were read. Kafka keeps each for
 * the topic's {@code delete.retention.ms}, and then leaves only a gap in the offsets.
 */
final class Compaction {
  /** The part of a position that says when the source last lacked no tombstone, in milliseconds. */
  static final String CAUGHT_UP = "caught_up";

  private static final Duration USUAL_RETENTION = Duration.ofDays(1);

  /** How often a quiet topic's time is saved within its retention. Each makes a version. */
  private static final int RENEWALS = 4;

  private static final Duration SHORTEST_RENEWAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final ConfigResource topic;
  private long lastAskedMillis;

  Compaction(Admin admin, String topic) {
    this.admin = admin;
    this.topic = new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  static long caughtUpMillis(Map<String, String> position, long otherwise) {
    return position.containsKey(CAUGHT_UP) ? Long.parseLong(position.get(CAUGHT_UP)) : otherwise;
  }

  /**
   * Returns how early a message in one of the batch's gaps can have been written: after the source
   * had caught up, and after the message before the gap. Transactions leave gaps too.
   */
  static OptionalLong oldestGapMillis(
      Offsets from, TopicReader.Fetched batch, long caughtUpMillis) {
    long[] next = from.next().stream().mapToLong(OffsetAndMetadata::offset).toArray();
    long[] millis = new long[next.length];
    Arrays.fill(millis, caughtUpMillis);
    LongStream.Builder gaps = LongStream.builder();
    for (var message : batch.messages()) {
      int partition = message.partition();
      if (message.offset() > next[partition]) {
        gaps.add(millis[partition]);
      }
      next[partition] = message.offset() + 1;
      millis[partition] = Math.max(caughtUpMillis, message.timestamp());
    }
    for (int partition = 0; partition < next.length; partition++) {
      if (batch.to().next().get(partition).offset() > next[partition]) {
        gaps.add(millis[partition]);
      }
    }
    return gaps.build().min();
  }

  /** Returns whether a tombstone that was written at that time may be gone. */
  boolean mayHaveRemoved(long writtenMillis) throws InterruptedException, ExecutionException {
    long ageMillis = System.currentTimeMillis() - writtenMillis;
    OptionalLong retention = retentionMillis();
    if (retention.isEmpty() && ageMillis >= USUAL_RETENTION.toMillis()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The source is over a day behind, and cannot tell whether compaction has removed tombstones of the topic '%s'. Nothing was skipped. Give its user the right DescribeConfigs on the topic."
              .formatted(topic.name()));
    }
    return ageMillis >= retention.orElse(Long.MAX_VALUE);
  }

  /**
   * Returns whether a source that lacks nothing should save that, so that the next process does not
   * take a quiet topic for one that nobody has read.
   */
  boolean isStale(long savedMillis, long nowMillis)
      throws InterruptedException, ExecutionException {
    if (nowMillis - Math.max(savedMillis, lastAskedMillis) < SHORTEST_RENEWAL.toMillis()) {
      return false;
    }
    lastAskedMillis = nowMillis;
    long retention = retentionMillis().orElse(USUAL_RETENTION.toMillis());
    return retention > SHORTEST_RENEWAL.toMillis()
        && nowMillis - savedMillis >= retention / RENEWALS;
  }

  /** Returns how long the topic keeps tombstones, unless the user may not ask. */
  private OptionalLong retentionMillis() throws InterruptedException, ExecutionException {
    Config config;
    try {
      config = admin.describeConfigs(List.of(topic)).all().get().get(topic);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return OptionalLong.empty();
      }
      throw e;
    }
    return OptionalLong.of(
        config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value().contains("compact")
            ? Long.parseLong(config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value())
            : Long.MAX_VALUE);
  }
}
