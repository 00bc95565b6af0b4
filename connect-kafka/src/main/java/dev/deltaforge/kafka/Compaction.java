package dev.deltaforge.kafka;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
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
  private static final String CAUGHT_UP = "caught_up";

  /** The least retention that it has seen since then, if the topic was compacted. */
  private static final String RETENTION = "retention_ms";

  private static final long FOREVER = Long.MAX_VALUE;

  private static final Duration USUAL_RETENTION = Duration.ofDays(1);

  /** How often a quiet topic's time is saved within its retention. Each makes a version. */
  private static final int RENEWALS = 4;

  private static final Duration SHORTEST_RENEWAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final ConfigResource topic;
  private long lastAskedMillis;
  private OptionalLong lastAnswer = OptionalLong.empty();

  /**
   * When a source last lacked no tombstone, and the least retention that it has seen since. A
   * setting that is raised later brings back no tombstone.
   */
  record CaughtUp(long millis, long retentionMillis) {
    static CaughtUp in(Map<String, String> position, long otherwiseMillis) {
      return new CaughtUp(
          Long.parseLong(position.getOrDefault(CAUGHT_UP, "" + otherwiseMillis)),
          Long.parseLong(position.getOrDefault(RETENTION, "" + FOREVER)));
    }

    CaughtUp havingSeen(CaughtUp later) {
      return new CaughtUp(millis, Math.min(retentionMillis, later.retentionMillis));
    }

    Map<String, String> addedTo(Map<String, String> position) {
      Map<String, String> all = new HashMap<>(position);
      all.put(CAUGHT_UP, Long.toString(millis));
      all.remove(RETENTION);
      if (retentionMillis != FOREVER) {
        all.put(RETENTION, Long.toString(retentionMillis));
      }
      return all;
    }
  }

  Compaction(Admin admin, String topic) {
    this.admin = admin;
    this.topic = new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  /** Returns what holds once a read that starts at that time has reached the topic's end. */
  CaughtUp at(long startMillis) throws InterruptedException, ExecutionException {
    boolean isRecent = Math.abs(startMillis - lastAskedMillis) < SHORTEST_RENEWAL.toMillis();
    return new CaughtUp(startMillis, (isRecent ? lastAnswer : retentionMillis()).orElse(FOREVER));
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
  boolean mayHaveRemoved(long writtenMillis, CaughtUp since)
      throws InterruptedException, ExecutionException {
    long ageMillis = System.currentTimeMillis() - writtenMillis;
    OptionalLong retention = retentionMillis();
    if (retention.isEmpty() && ageMillis >= USUAL_RETENTION.toMillis()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The source is over a day behind, and cannot tell whether compaction has removed tombstones of the topic '%s'. Nothing was skipped. Give its user the right DescribeConfigs on the topic."
              .formatted(topic.name()));
    }
    return ageMillis >= Math.min(since.retentionMillis, retention.orElse(FOREVER));
  }

  /**
   * Returns whether a source that lacks nothing should save that, so that the next process does not
   * take a quiet topic for one that nobody has read.
   */
  boolean isStale(CaughtUp saved, CaughtUp now) {
    long retention = lastAnswer.orElse(USUAL_RETENTION.toMillis());
    return saved.retentionMillis != now.retentionMillis
        || (retention > SHORTEST_RENEWAL.toMillis()
            && now.millis - saved.millis
                >= Math.max(SHORTEST_RENEWAL.toMillis(), retention / RENEWALS));
  }

  private OptionalLong retentionMillis() throws InterruptedException, ExecutionException {
    lastAnswer = askRetentionMillis();
    lastAskedMillis = System.currentTimeMillis();
    return lastAnswer;
  }

  /** Returns how long the topic keeps tombstones, unless the user may not ask. */
  private OptionalLong askRetentionMillis() throws InterruptedException, ExecutionException {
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
            : FOREVER);
  }
}
