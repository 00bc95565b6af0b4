package dev.deltaforge.spark.placement;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupWaitTest {
  private final StartupWait startup = new StartupWait(/* isShared= */ false);

  @ParameterizedTest
  @CsvSource({
    "false, true, 20, 15",
    "true, true, 2, 180",
    "true, false, 2, 15",
    "true, false, 20, 60"
  })
  void anApplicationThatCountsDeathsWaitsForSlowReplacements(
      boolean countsDeaths, boolean isShared, int startup, int seconds) {
    assertThat(StartupWait.forReplacements(countsDeaths, isShared, Duration.ofSeconds(startup)))
        .hasSeconds(seconds);
  }

  @Test
  void aMachineThatIsTwiceAsSlowIsWaitedFor() {
    assertThat(startup.areAwaited(ofSeconds(8), 19, 20)).isTrue();
    assertThat(startup.areAwaited(ofSeconds(15), 19, 20)).isTrue();
    assertThat(startup.areAwaited(ofSeconds(16), 20, 20)).isFalse();
  }

  @Test
  void aSharedClustersNextContainerIsWaitedForThoughTheFirstSeemedQuick() {
    StartupWait shared = new StartupWait(/* isShared= */ true);

    assertThat(shared.areAwaited(ofSeconds(2), 1, 2)).isTrue();
    assertThat(shared.areAwaited(ofSeconds(7), 1, 2)).isTrue();
    assertThat(shared.areAwaited(ofSeconds(13), 1, 2)).isFalse();
  }

  @Test
  void theLastFewOfHundredsAreNotWaitedFor() {
    assertThat(startup.areAwaited(ofSeconds(8), 240, 250)).isTrue();
    assertThat(startup.areAwaited(ofSeconds(9), 245, 250)).isFalse();
  }

  @Test
  void aDeadMachineIsNotWaitedForLong() {
    assertThat(startup.areAwaited(ofSeconds(40), 19, 20)).isTrue();
    assertThat(startup.areAwaited(ofSeconds(51), 19, 20)).isFalse();
  }

  @Test
  void theFirstIsGivenAMinuteThoughNoneIsKnown() {
    assertThat(startup.areAwaited(ofSeconds(59), 0, 0)).isTrue();
    assertThat(startup.areAwaited(ofSeconds(61), 0, 0)).isFalse();
  }
}
