package dev.deltaforge.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.connect.source.Intake;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A first read of two messages has outlasted the tombstones' retention, and passed a gap. */
class TombstoneGuardTest {
  private final TopicReader.Fetched batch =
      new TopicReader.Fetched(
          Collections.nCopies(2, new ConsumerRecord<byte[], byte[]>("t", 0, 0, null, null)),
          at(3),
          /* isLast= */ true,
          null);
  private TombstoneGuard read;
  private Topic topic;

  @BeforeEach
  void readSlowly() throws Exception {
    var config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", "compact"),
                new ConfigEntry("delete.retention.ms", "1000")));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, "t");
    var configs =
        new DescribeConfigsResult(Map.of(resource, KafkaFuture.completedFuture(config))) {};
    topic =
        new Topic(
            fake(Admin.class, (proxy, method, arguments) -> configs),
            new TopicDescription("t", false, List.of()));
    read = readFrom(Map.of());
    read.check(at(0), batch);
  }

  private TombstoneGuard readFrom(Map<String, String> position) throws Exception {
    Intake intake =
        fake(
            Intake.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "position" -> position;
                  case "rewind" -> Optional.empty();
                  case "lost" -> new IllegalStateException((String) arguments[0]);
                  default -> false;
                });
    return new TombstoneGuard(
        intake, topic, MessageFormat.of(Map.of("format", "records")), 0, /* startMillis= */ 0);
  }

  @Test
  void theNextProcessKnowsOfAGapOnlyUntilTheFirstReadHasEnded() throws Exception {
    assertThat(read.notes().firstRead()).isEqualTo(PositionEvidence.FirstRead.ENDED);
    TombstoneGuard first = readFrom(Map.of());
    first.check(at(0), new TopicReader.Fetched(batch.messages(), at(3), /* isLast= */ false, null));
    first.prove(() -> 2);
    var position = new HashMap<>(first.notes().addedTo(at(3).position()));
    position.put("strays", "true");
    var rest = new TopicReader.Fetched(batch.messages(), at(5), /* isLast= */ true, null);

    assertThatThrownBy(() -> readFrom(position).check(at(3), rest))
        .hasMessageContaining("changed partitions");
    position.remove("first_read");
    readFrom(position).check(at(3), rest);
  }

  @Test
  void itOwesAProofUntilARecountFindsAllItsMessages() throws Exception {
    assertThat(read.notes().owesProof()).isTrue();
    read.prove(() -> 2);
    assertThat(read.notes().owesProof()).isFalse();
  }

  @Test
  void itStartsOverThreeTimesAndThenLosesItsPosition() throws Exception {
    for (int i = 0; i < 3; i++) {
      assertThat(read.mustRepeat(batch, () -> 1)).isTrue();
      read.check(at(0), batch);
    }
    assertThat(read.mustRepeat(batch, () -> 1)).isFalse();

    assertThatThrownBy(() -> read.prove(() -> 1)).hasMessageContaining("compacted during a read");
    assertThat(read.notes().owesProof()).isTrue();
  }

  private static Offsets at(long offset) {
    return new Offsets("id", List.of(new OffsetAndMetadata(offset)));
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
