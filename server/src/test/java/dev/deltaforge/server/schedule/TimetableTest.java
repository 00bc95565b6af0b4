package dev.deltaforge.server.schedule;

import static java.time.Instant.EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimetableTest {
  @Test
  void periodKeepsItsBeatAndSkipsMissedTicks() {
    var timetable = new Timetable(Schedule.parse("1m"), EPOCH);

    assertThat(IntStream.of(59, 61, 62, 250, 251, 299, 300).filter(s -> isDue(timetable, s)))
        .containsExactly(61, 250, 300);
  }

  @Test
  void leaderPollsOnlyWhileABatchOrARetryCanMakeARunDue() {
    Duration poll = Duration.ofMillis(20);
    var periodic = new Timetable(Schedule.parse("1m"), EPOCH);

    assertThat(new Timetable(Schedule.NOW, EPOCH).nextLook(EPOCH, poll, false)).isEqualTo(poll);
    assertThat(new Timetable(Schedule.OFF, EPOCH).nextLook(EPOCH, poll, false)).hasSeconds(30);
    assertThat(periodic.nextLook(EPOCH, poll, false)).hasSeconds(30);
    assertThat(periodic.nextLook(EPOCH.plusMillis(59_700), poll, false)).hasMillis(300);
    periodic.failed(EPOCH, 1);
    assertThat(periodic.nextLook(EPOCH, poll, false)).isEqualTo(poll);
  }

  @Test
  void leaderThatHearsOfBatchesPollsOnlyWhileOneWaitsOrIsOnItsWay() {
    Duration poll = Duration.ofMillis(20);
    var timetable = new Timetable(Schedule.NOW, EPOCH, () -> 1);
    assertThat(timetable.nextLook(EPOCH, poll, true)).hasSeconds(30);

    assertThat(timetable.isDue(EPOCH, () -> 0)).isFalse();
    assertThat(timetable.nextLook(EPOCH, poll, true)).isEqualTo(poll);

    Instant stalled = EPOCH.plusSeconds(10);
    assertThat(timetable.isDue(stalled, () -> 0)).isFalse();
    assertThat(timetable.nextLook(stalled, poll, true)).hasSeconds(30);

    timetable.succeeded(Duration.ofSeconds(1), 1);
    assertThat(timetable.isDue(stalled, () -> 1)).isFalse();
    assertThat(timetable.nextLook(stalled, poll, true)).isEqualTo(poll);
  }

  @Test
  void backOffDoublesUpToALimitAndEndsWithSuccess() {
    var timetable = new Timetable(Schedule.NOW, EPOCH);

    List<Integer> waits =
        IntStream.of(2, 3, 4, 99)
            .mapToObj(
                attempts -> {
                  timetable.failed(EPOCH, attempts);
                  return IntStream.range(0, 99)
                      .filter(s -> isDue(timetable, s))
                      .min()
                      .orElseThrow();
                })
            .toList();
    timetable.succeeded(Duration.ZERO, 1);

    assertThat(waits).containsExactly(1, 2, 4, 30);
    assertThat(isDue(timetable, 0)).isTrue();
    assertThat(timetable.isDue(EPOCH, () -> 0)).isFalse();
  }

  @Test
  void clockThatWasAheadDelaysNoTickByMoreThanAPeriod() {
    var timetable = new Timetable(Schedule.parse("1m"), EPOCH.plus(Duration.ofDays(365)));

    assertThat(IntStream.of(0, 59, 60, 119, 120).filter(s -> isDue(timetable, s)))
        .containsExactly(60, 120);
  }

  @Test
  void clockThatIsSetBackEndsTheBackOff() {
    var timetable = new Timetable(Schedule.NOW, EPOCH);
    timetable.failed(EPOCH.plus(Duration.ofDays(365)), 1);

    assertThat(isDue(timetable, 0)).isTrue();
  }

  @Test
  void aCancelledRunWaitsForTheNextPeriodEvenIfItOverranSome() {
    var timetable = new Timetable(Schedule.parse("1m"), EPOCH);
    timetable.cancelled(EPOCH.plusSeconds(200), 0);

    assertThat(IntStream.of(201, 259, 260).filter(s -> isDue(timetable, s))).containsExactly(260);
  }

  @Test
  void onArrivalACancelledRunWaitsForAnotherBatch() {
    var timetable = new Timetable(Schedule.NOW, EPOCH);
    timetable.cancelled(EPOCH, 1);

    assertThat(isDue(timetable, 1000)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusSeconds(1001), () -> 2)).isTrue();
  }

  @Test
  void aCostlyFailureIsRetriedOnlyAfterAnotherBatchOrAPeriod() {
    var timetable = new Timetable(Schedule.parse("30m"), EPOCH);
    timetable.failed(EPOCH, 1);
    timetable.hold(EPOCH, 1);

    assertThat(isDue(timetable, 1000)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusSeconds(1001), () -> 2)).isTrue();

    timetable.failed(EPOCH.plusSeconds(1002), 2);
    timetable.hold(EPOCH.plusSeconds(1002), 1);
    assertThat(IntStream.of(1799, 1800).filter(s -> isDue(timetable, s))).containsExactly(1800);
  }

  @Test
  void onArrivalACostlyFailureIsRetriedInTheEndWithoutAnotherBatch() {
    var timetable = new Timetable(Schedule.NOW, EPOCH);
    timetable.failed(EPOCH, 1);
    timetable.hold(EPOCH, 1);

    assertThat(IntStream.of(599, 600).filter(s -> isDue(timetable, s))).containsExactly(600);
  }

  @Test
  void aHoldByAWrongClockLastsOnePeriod() {
    var timetable = new Timetable(Schedule.parse("1m"), EPOCH);
    timetable.cancelled(EPOCH.plusSeconds(1_000_000), 1);

    assertThat(IntStream.of(10, 69, 70).filter(s -> isDue(timetable, s))).containsExactly(70);
  }

  @Test
  void offDoesNotEvenRetry() {
    var timetable = new Timetable(Schedule.OFF, EPOCH);
    timetable.failed(EPOCH, 1);

    assertThat(isDue(timetable, 1_000_000)).isFalse();
  }

  @Test
  void aBurstOfBatchesGoesIntoOneRun() {
    Timetable timetable = new Timetable(Schedule.NOW, EPOCH);
    timetable.succeeded(Duration.ofSeconds(4), 1);

    assertThat(timetable.isDue(EPOCH, () -> 1)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusMillis(400), () -> 20)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusMillis(800), () -> 20)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusMillis(900), () -> 20)).isTrue();
  }

  @Test
  void aRunWithNothingPendingDoesNotSplitTheNextBurst() {
    Timetable timetable = new Timetable(Schedule.NOW, EPOCH, () -> 100);
    timetable.succeeded(Duration.ofSeconds(4), 1);
    timetable.succeeded(Duration.ofMillis(10), 0);

    assertThat(timetable.isDue(EPOCH, () -> 1)).isFalse();
    assertThat(timetable.isDue(EPOCH.plusMillis(400), () -> 1)).isFalse();
  }

  @Test
  void batchesThatNeverStopComingAreRunAllTheSame() {
    Timetable timetable = new Timetable(Schedule.NOW, EPOCH);
    timetable.succeeded(Duration.ofSeconds(4), 1);

    assertThat(
            IntStream.range(1, 1000)
                .filter(n -> timetable.isDue(EPOCH.plusMillis(100L * n), () -> n))
                .findFirst())
        .hasValue(81);
  }

  private static boolean isDue(Timetable timetable, int second) {
    return timetable.isDue(Instant.ofEpochSecond(second), () -> 1);
  }
}
