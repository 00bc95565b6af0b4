package dev.deltaforge.shuffle.health;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector();

  @Test
  void aSilenceThatEndsATicksTimeoutDoesNotEndABuilds() {
    allBut(List.of("a"), ofSeconds(7));

    assertThat(detector.overdue(ofSeconds(9))).containsExactly("a");
    assertThat(detector.overdue(ofMinutes(2))).isEmpty();
  }

  @Test
  void aLateExecutorIsSuspectedInASmallRunLongBeforeItIsGivenUp() {
    allBut(List.of("a"), ofSeconds(2));

    assertThat(detector.suspects(ofSeconds(1))).containsExactly("a");
    assertThat(detector.overdue(ofSeconds(1))).isEmpty();
    assertThat(detector.suspects(Duration.ZERO)).isEmpty();
    assertThat(detector.suspects(ofMinutes(1))).isEmpty();
  }

  @Test
  void ifAllAreSilentNoneIsSuspectedAndTheDriverIsSoonCutOff() {
    allBut(List.of("a"), ofSeconds(7));
    assertThat(detector.isCutOff(Duration.ZERO)).isFalse();

    detector.listened(ofSeconds(6));

    assertThat(detector.suspects(ofSeconds(6))).isEmpty();
    assertThat(detector.isCutOff(ofSeconds(6))).isTrue();
    assertThat(detector.isCutOff(ofMinutes(2))).isFalse();
  }

  @Test
  void evenABuildGivesUpWithinAMinute() {
    allBut(List.of("a"), ofSeconds(50));

    assertThat(detector.overdue(ofMinutes(600))).containsExactly("a");
  }

  @Test
  void aShortSilenceIsBorneWhileNothingWaits() {
    allBut(List.of("a"), ofSeconds(10));

    assertThat(detector.overdue(Duration.ZERO)).isEmpty();
    assertThat(detector.overdue(ofSeconds(1))).containsExactly("a");
  }

  @Test
  void aLongerOneIsNotLeftForTheNextRunToFind() {
    allBut(List.of("a"), ofSeconds(11));

    assertThat(detector.overdue(Duration.ZERO)).containsExactly("a");
  }

  @Test
  void thereIsNoHurryIfMostAreSilent() {
    allBut(List.of("a", "b"), ofSeconds(20));

    assertThat(detector.overdue(Duration.ZERO)).isEmpty();
    assertThat(detector.overdue(ofSeconds(1))).isEmpty();
  }

  @Test
  void evenIfMostAreSilentTheyAreGivenUpWithinAMinute() {
    allBut(List.of("a", "b"), ofSeconds(50));

    assertThat(detector.overdue(Duration.ZERO)).containsExactlyInAnyOrder("a", "b");
    assertThat(detector.overdue(ofSeconds(1))).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void aDriverThatHearsNobodyGivesUpInTimeForAnotherToPublishASmallRun() {
    allBut(List.of("a", "b", "c"), ofSeconds(19));
    assertThat(detector.overdue(ofSeconds(19))).isEmpty();

    detector.listened(ofSeconds(2));
    assertThat(detector.overdue(ofSeconds(21))).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(detector.overdue(ofMinutes(5))).isEmpty();
  }

  private void allBut(List<String> silent, Duration time) {
    List<String> all = List.of("a", "b", "c");
    all.forEach(detector::heard);
    detector.listened(time);
    all.stream().filter(executor -> !silent.contains(executor)).forEach(detector::heard);
  }
}
