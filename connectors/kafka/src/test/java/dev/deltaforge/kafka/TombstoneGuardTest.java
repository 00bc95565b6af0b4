package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.connect.source.Intake;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** Each batch has two messages without a key, and a gap. Tombstones are kept for a day. */
class TombstoneGuardTest implements TombstoneGuard.Log {
  private static final long DAY = 86_400_000;

  private final long now = System.currentTimeMillis();
  private final Map<String, String> position = new HashMap<>();
  private final Map<String, String> options =
      new HashMap<>(Map.of("format", "records", "delete.retention.ms", "" + DAY));
  private long retention = DAY;
  private long elections;
  private boolean isLost;

  @Override
  public boolean lacksOffsets(Offsets from, TopicReader.Fetched batch) {
    return true;
  }

  @Override
  public long elections() {
    return elections;
  }

  @Test
  void theNextProcessKnowsOfAGapOnlyUntilTheFirstReadHasEnded() throws Exception {
    assertThat(pass(readAt(now), now).firstRead()).isEqualTo(PositionEvidence.FirstRead.ENDED);
    beginFirstRead();
    position.put("strays", "true");

    assertThatThrownBy(() -> pass(readAt(now), now)).hasMessageContaining("changed partitions");
    position.remove("first_read");
    pass(readAt(now), now);
  }

  @Test
  void aSlowFirstReadOwesAProofUntilARecountFindsAllItsMessages() throws Exception {
    TombstoneGuard read = readAt(now - DAY);
    assertThat(pass(read, now).owesProof()).isTrue();
    read.prove(() -> TombstoneGuard.digestOf(batch(now, true).messages()));
    assertThat(read.notes().owesProof()).isFalse();
  }

  @Test
  void itStartsOverThreeTimesAndThenLosesItsPosition() throws Exception {
    TombstoneGuard read = readAt(now - DAY);
    pass(read, now);
    for (int i = 0; i < 3; i++) {
      assertThat(read.mustRepeat(batch(now, true), () -> 1)).isTrue();
      pass(read, now);
    }
    assertThat(read.mustRepeat(batch(now, true), () -> 1)).isFalse();

    assertThatThrownBy(() -> read.prove(() -> 1)).hasMessageContaining("compacted during a read");
    assertThat(read.notes().owesProof()).isTrue();
  }

  @Test
  void aFirstReadThatMeetsANewLeaderProvesItselfOrAsks() throws Exception {
    assertThat(pass(readAt(now), now).owesProof()).isFalse();
    TombstoneGuard read = readAt(now);
    elections++;
    assertThat(pass(read, now).owesProof()).isTrue();

    beginFirstRead();
    pass(readAt(now), now);
    elections++;
    assertThatThrownBy(() -> pass(readAt(now), now)).hasMessageContaining("new leader");
  }

  @Test
  void aClockStopsTheSourceOnlyWhileItIsFarOff() throws Exception {
    caughtUpAt(now + 20_000);
    pass(readAt(now), now);
    for (long saved : List.of(now + DAY, now - DAY)) {
      caughtUpAt(saved);
      assertThatThrownBy(() -> pass(readAt(now), saved)).hasMessageContaining("tombstones");
    }
    assertThat(isLost).isFalse();
  }

  @Test
  void aSavedTimeThatTheMessagesDisproveIsNotWaitedFor() {
    caughtUpAt(now + DAY);
    assertThatThrownBy(() -> pass(readAt(now), now)).hasMessageContaining("tombstones");
    assertThat(isLost).isTrue();
  }

  @Test
  void messagesShowALagThatOurClockMissesUnlessTheirProducerWasAheadBefore() throws Exception {
    caughtUpAt(now);
    assertThatThrownBy(() -> pass(readAt(now), now + DAY)).hasMessageContaining("messages' times");
    assertThat(isLost).isFalse();

    position.clear();
    position.putAll(pass(readAt(now), now + DAY).addedTo(at(3).position()));
    pass(readAt(now), now + DAY + 1000);
  }

  @Test
  void aProducerStaysAheadWhileTheTopicIsQuiet() throws Exception {
    caughtUpAt(now - DAY);
    position.put("newest", "" + now);
    TombstoneGuard look = readAt(now);
    look.caughtUp();
    position.putAll(look.notes().addedTo(position));

    pass(readAt(now), now + DAY);
    assertThatThrownBy(() -> pass(readAt(now), now + 2 * DAY))
        .hasMessageContaining("messages' times");
  }

  @Test
  void aStopRemembersTheRetentionThatCausedIt() {
    caughtUpAt(now - 60_000);
    retention = 100;
    assertThatThrownBy(() -> pass(readAt(now), now)).hasMessageContaining("not caught up");
    retention = DAY;
    assertThatThrownBy(() -> pass(readAt(now), now)).hasMessageContaining("not caught up");
  }

  @Test
  void aQuietTopicsTimeIsRenewedWithoutTheOption() throws Exception {
    options.remove("delete.retention.ms");
    caughtUpAt(now - DAY / 4);
    TombstoneGuard look = readAt(now);
    look.caughtUp();
    assertThat(look.outdates(PositionEvidence.in(position))).isTrue();
  }

  @Test
  void anInputWithARecordOfAMessageWithoutAKeyMirrorsNoTopic() throws Exception {
    TombstoneGuard read = readAt(now);
    assertThat(read.notes().isMirror()).isTrue();
    assertThat(pass(read, now).isMirror()).isFalse();
  }

  private void beginFirstRead() throws Exception {
    TombstoneGuard first = readAt(now);
    first.check(at(0), batch(now, /* isLast= */ false));
    position.putAll(first.notes().addedTo(at(3).position()));
  }

  private void caughtUpAt(long millis) {
    position.putAll(at(3).position());
    position.putAll(Map.of("caught_up", "" + millis, "retention_ms", "" + DAY));
  }

  private static PositionEvidence pass(TombstoneGuard read, long sentMillis) throws Exception {
    read.check(at(0), batch(sentMillis, /* isLast= */ true));
    return read.notes();
  }

  private static TopicReader.Fetched batch(long millis, boolean isLast) {
    return new TopicReader.Fetched(
        LongStream.of(0, 2)
            .mapToObj(
                offset ->
                    new ConsumerRecord<byte[], byte[]>(
                        "t",
                        0,
                        offset,
                        millis,
                        TimestampType.CREATE_TIME,
                        0,
                        0,
                        null,
                        null,
                        new RecordHeaders(),
                        Optional.empty()))
            .toList(),
        at(3),
        isLast,
        null);
  }

  private TombstoneGuard readAt(long startMillis) throws Exception {
    var config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", "compact"),
                new ConfigEntry("delete.retention.ms", "" + retention)));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, "t");
    var configs =
        new DescribeConfigsResult(Map.of(resource, KafkaFuture.completedFuture(config))) {};
    var topic =
        new Topic(
            fake(Admin.class, (proxy, method, arguments) -> configs),
            new TopicDescription("t", false, List.of()));
    Intake intake =
        fake(
            Intake.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "position" -> Map.copyOf(position);
                  case "rewind" -> Optional.empty();
                  case "note" -> {
                    ((Map<?, ?>) arguments[0])
                        .forEach((key, value) -> position.put("" + key, "" + value));
                    yield null;
                  }
                  case "lost", "mismatch" -> {
                    isLost |= method.getName().equals("lost");
                    yield new IllegalStateException((String) arguments[0]);
                  }
                  default -> false;
                });
    var start =
        new TombstoneGuard.Start(
            at(0), startMillis, PositionEvidence.in(position).caughtUpMillis(), elections);
    return new TombstoneGuard(intake, topic, this, MessageFormat.of(options), start);
  }

  private static Offsets at(long offset) {
    return new Offsets("id", List.of(new OffsetAndMetadata(offset)));
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
