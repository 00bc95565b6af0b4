package dev.deltaforge.kafka;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** Knows how long a topic keeps its tombstones, which is its {@code delete.retention.ms}. */
final class Retention {
  /** That of a topic that is not compacted. */
  static final long FOREVER = Long.MAX_VALUE;

  private static final Duration USUAL_RETENTION = Duration.ofDays(1);

  /** How often a quiet topic's time is saved within its retention. Each makes a version. */
  private static final int RENEWALS = 4;

  private static final Duration SHORTEST_RENEWAL = Duration.ofSeconds(5);

  private final Admin admin;
  private final ConfigResource topic;
  private long lastAskedMillis;
  private OptionalLong lastAnswer = OptionalLong.empty();

  Retention(Admin admin, String topic) {
    this.admin = admin;
    this.topic = new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  /** Returns the retention as of a few seconds ago, or {@link #FOREVER} if the user may not ask. */
  long recentMillis() throws InterruptedException, ExecutionException {
    boolean isRecent =
        Math.abs(System.currentTimeMillis() - lastAskedMillis) < SHORTEST_RENEWAL.toMillis();
    return (isRecent ? lastAnswer : retentionMillis()).orElse(FOREVER);
  }

  /** Returns whether no tombstone since then is old enough to go. A time ahead proves nothing. */
  boolean keepsAllSince(long sinceMillis, long leastRetentionMillis)
      throws InterruptedException, ExecutionException {
    long retention = retentionMillis().orElse(USUAL_RETENTION.toMillis());
    long ageMillis = System.currentTimeMillis() - sinceMillis;
    return sinceMillis > 0
        && ageMillis >= 0
        && ageMillis < Math.min(leastRetentionMillis, retention);
  }

  /**
   * Returns whether a source that lacks nothing should save that, so that the next process does not
   * take a quiet topic for one that nobody has read.
   */
  boolean isStale(Notes saved, Notes now) {
    long retention = lastAnswer.orElse(USUAL_RETENTION.toMillis());
    return saved.retentionMillis() != now.retentionMillis()
        || (retention > SHORTEST_RENEWAL.toMillis()
            && now.caughtUpMillis() - saved.caughtUpMillis()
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
