package dev.deltaforge.hdfs;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PipelinesTest {
  private static final String UPLOAD = "uploads/1/1.seg";
  private static final String STATE = "state/1/1.seg";
  private static final List<InetSocketAddress> THREE = nodes(3);

  private final Pipelines pipelines = new Pipelines(Duration.ofMillis(1500));

  @Test
  void uploadsAreDealtEvenlyToTheHostsThatReadThem() {
    pipelines.sendUploadsTo(nodes(12));

    var replicas =
        Stream.generate(() -> write(UPLOAD, 1 << 20))
            .limit(40)
            .flatMap(pipeline -> pipeline.nodes.stream())
            .collect(groupingBy(InetSocketAddress::getHostString, counting()));

    assertThat(replicas).hasSize(12);
    assertThat(replicas.values()).containsOnly(10L);
    assertThat(pipelines.take(STATE, 1).nodes).isEmpty();
  }

  @Test
  void readersThatAreBusyOrHaveHadTheirShareAreSpared() {
    pipelines.sendUploadsTo(THREE);
    write(UPLOAD, (int) Pipelines.MOST_BYTES);
    assertThat(pipelines.take(UPLOAD, 1).nodes).isEmpty();

    pipelines.sendUploadsTo(THREE);
    assertThat(pipelines.take(UPLOAD, 1).nodes).hasSize(3);
    assertThat(pipelines.take(UPLOAD, 1).nodes).isEmpty();
  }

  @Test
  void aPipelineIsUsedAgainUntilItHasHadItsShare() {
    Pipeline first = pipelines.take(STATE, 1);
    first.nodes = THREE;
    pipelines.giveBack(STATE, first, Duration.ZERO);

    assertThat(write("logs/batches/0/1", 1)).isNotSameAs(first);
    assertThat(write(STATE, (int) Pipelines.MOST_BYTES)).isSameAs(first);
    assertThat(write(STATE, 1)).isNotSameAs(first);
  }

  @Test
  void aTripleThatFailedSitsOutManyVersions() {
    pipelines.sendUploadsTo(THREE);
    assertThat(pipelines.take(UPLOAD, 1).nodes).hasSize(3);

    for (int version = 0; version < Pipelines.RENEWALS_TO_SIT_OUT; version++) {
      pipelines.sendUploadsTo(THREE);
      assertThat(write(UPLOAD, 1).nodes).isEmpty();
    }

    pipelines.sendUploadsTo(THREE);
    assertThat(write(UPLOAD, 1).nodes).hasSize(3);
  }

  @Test
  void loneUploadsTakeTurnsAmongTheTriples() {
    Set<InetSocketAddress> used = new HashSet<>();
    for (int version = 0; version < 4; version++) {
      pipelines.sendUploadsTo(nodes(12));
      used.addAll(write(UPLOAD, 1).nodes);
    }

    assertThat(used).hasSize(12);
  }

  @Test
  void aSlowPipelineIsNotKept() {
    Pipeline first = pipelines.take(STATE, 1);
    first.nodes = THREE;
    pipelines.giveBack(STATE, first, Duration.ofSeconds(1));

    assertThat(pipelines.take(STATE, 1)).as("first contacts may be slow").isSameAs(first);
    pipelines.giveBack(STATE, first, Duration.ofSeconds(1));

    assertThat(pipelines.take(STATE, 1)).isNotSameAs(first);
  }

  private static List<InetSocketAddress> nodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> InetSocketAddress.createUnresolved("host" + n, 1))
        .toList();
  }

  private Pipeline write(String path, int bytes) {
    Pipeline pipeline = pipelines.take(path, bytes);
    pipelines.giveBack(path, pipeline, Duration.ZERO);
    return pipeline;
  }
}
