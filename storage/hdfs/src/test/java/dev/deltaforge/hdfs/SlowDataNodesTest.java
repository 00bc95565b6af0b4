package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

class SlowDataNodesTest {
  private long seconds;
  private final SlowDataNodes slow = new SlowDataNodes(() -> TimeUnit.SECONDS.toNanos(seconds));
  private final DatanodeInfo culprit = node("culprit");
  private final DatanodeInfo bystander = node("bystander");

  @Test
  void theCulpritIsAvoidedForLongerEachTimeAndItsBystanderIsNot() {
    for (int start : List.of(0, 5, 22)) {
      seconds = start;
      assertThat(slow.avoided()).isEmpty();
      slow.noteSound(List.of(bystander));
      slow.strike(culprit);
      slow.strike(bystander);
    }
    seconds += 60;
    assertThat(slow.avoided()).containsOnlyKeys(culprit);
  }

  @Test
  void oneStallIsOneStrikeHoweverManyCallsMeetIt() {
    assertThat(slow.strike(culprit)).isTrue();
    assertThat(slow.strike(culprit)).isFalse();
    assertThat(slow.avoided()).containsEntry(culprit, 1);
  }

  @Test
  void oneGoodWriteDoesNotClearItButAQuietMinuteDoes() {
    slow.strike(culprit);
    seconds = 5;
    slow.strike(culprit);
    seconds = 22;
    slow.noteSound(List.of(culprit));
    slow.strike(culprit);
    assertThat(slow.avoided()).containsEntry(culprit, 2);

    seconds = 100;
    slow.strike(culprit);
    assertThat(slow.avoided()).containsEntry(culprit, 1);
  }

  private static DatanodeInfo node(String name) {
    return new DatanodeInfo.DatanodeInfoBuilder()
        .setIpAddr("127.0.0.1")
        .setHostName(name)
        .setDatanodeUuid(name)
        .build();
  }
}
