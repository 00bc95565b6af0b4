package dev.deltaforge.server.schedule;

import static java.time.Instant.EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunTriggerTest {
  @Test
  void periodKeepsItsBeatAndSkipsMissedTicks() {
    var trigger = new RunTrigger(Schedule.parse("1m"), EPOCH, () -> 0);

    assertThat(IntStream.of(59, 61, 62, 250, 251, 299, 300).filter(s -> isDue(trigger, s)))
        .containsExactly(61, 250, 300);
  }

  @Test
  void leaderPollsOnlyWhileABatchOrARetryCanMakeARunDue() {
    Duration poll = Duration.ofMillis(20);
    var periodic = new RunTrigger(Schedule.parse("1m"), EPOCH, () -> 0);

    assertThat(new RunTrigger(Schedule.NOW, EPOCH, () -> 0).nextCheck(EPOCH, poll, false))
        .isEqualTo(poll);
    assertThat(new RunTrigger(Schedule.OFF, EPOCH, () -> 0).nextCheck(EPOCH, poll, false))
        .hasSeconds(30);
    assertThat(periodic.nextCheck(EPOCH, poll, false)).hasSeconds(30);
    assertThat(periodic.nextCheck(EPOCH.plusMillis(59_700), poll, false)).hasMillis(300);
    periodic.failed(EPOCH, 1);
    assertThat(periodic.nextCheck(EPOCH, poll, false)).isEqualTo(poll);
  }

  @Test
  void leaderThatHearsOfBatchesPollsOnlyWhileOneWaitsOrIsOnItsWay() {
    Duration poll = Duration.ofMillis(20);
    var trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 1);
    assertThat(trigger.nextCheck(EPOCH, poll, true)).hasSeconds(30);

    assertThat(trigger.isDue(EPOCH, () -> 0)).isFalse();
    assertThat(trigger.nextCheck(EPOCH, poll, true)).isEqualTo(poll);

    Instant stalled = EPOCH.plusSeconds(10);
    assertThat(trigger.isDue(stalled, () -> 0)).isFalse();
    assertThat(trigger.nextCheck(stalled, poll, true)).hasSeconds(30);

    trigger.succeeded(Duration.ofSeconds(1), 1);
    assertThat(trigger.isDue(stalled, () -> 1)).isFalse();
    assertThat(trigger.nextCheck(stalled, poll, true)).isEqualTo(poll);
  }

  @Test
  void aHeldRunIsRepeatedOnlyForANewBatchOrAtTheNextPeriod() {
    var onArrival = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    var periodic = new RunTrigger(Schedule.parse("5m"), EPOCH, () -> 0);
    for (RunTrigger trigger : List.of(onArrival, periodic)) {
      trigger.failed(EPOCH, 1);
      trigger.held(EPOCH, 1);
      assertThat(trigger.isDue(EPOCH.plusSeconds(200), () -> 1)).isFalse();
    }
    assertThat(onArrival.isDue(EPOCH.plusSeconds(200), () -> 2)).isTrue();
    assertThat(periodic.isDue(EPOCH.plusSeconds(200), () -> 2)).isFalse();
    assertThat(periodic.isDue(EPOCH.plusSeconds(300), () -> 2)).isTrue();
  }

  @Test
  void backOffDoublesUpToALimitAndEndsWithSuccess() {
    var trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);

    List<Integer> waits =
        IntStream.of(2, 3, 4, 99)
            .mapToObj(
                attempts -> {
                  trigger.failed(EPOCH, attempts);
                  return IntStream.range(0, 99).filter(s -> isDue(trigger, s)).min().orElseThrow();
                })
            .toList();
    trigger.succeeded(Duration.ZERO, 1);

    assertThat(waits).containsExactly(1, 2, 4, 30);
    assertThat(isDue(trigger, 0)).isTrue();
    assertThat(trigger.isDue(EPOCH, () -> 0)).isFalse();
  }

  @Test
  void clockThatWasAheadDelaysNoTickByMoreThanAPeriod() {
    var trigger = new RunTrigger(Schedule.parse("1m"), EPOCH.plus(Duration.ofDays(365)), () -> 0);

    assertThat(IntStream.of(0, 59, 60, 119, 120).filter(s -> isDue(trigger, s)))
        .containsExactly(60, 120);
  }

  @Test
  void clockThatIsSetBackEndsTheBackOff() {
    var trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    trigger.failed(EPOCH.plus(Duration.ofDays(365)), 1);

    assertThat(isDue(trigger, 0)).isTrue();
  }

  @Test
  void aCancelledRunWaitsForTheNextPeriodEvenIfItOverranSome() {
    var trigger = new RunTrigger(Schedule.parse("1m"), EPOCH, () -> 0);
    trigger.cancelled(EPOCH.plusSeconds(200), 0);

    assertThat(IntStream.of(201, 259, 260).filter(s -> isDue(trigger, s))).containsExactly(260);
  }

  @Test
  void onArrivalACancelledRunWaitsForAnotherBatch() {
    var trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    trigger.cancelled(EPOCH, 1);

    assertThat(isDue(trigger, 1000)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusSeconds(1001), () -> 2)).isTrue();
  }

  @Test
  void aCostlyFailureIsRetriedOnlyAfterAnotherBatchOrAPeriod() {
    var trigger = new RunTrigger(Schedule.parse("30m"), EPOCH, () -> 0);
    trigger.failed(EPOCH, 1);
    trigger.postpone(EPOCH, 1);

    assertThat(isDue(trigger, 1000)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusSeconds(1001), () -> 2)).isTrue();

    trigger.failed(EPOCH.plusSeconds(1002), 2);
    trigger.postpone(EPOCH.plusSeconds(1002), 1);
    assertThat(IntStream.of(1799, 1800).filter(s -> isDue(trigger, s))).containsExactly(1800);
  }

  @Test
  void onArrivalACostlyFailureIsRetriedInTheEndWithoutAnotherBatch() {
    var trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    trigger.failed(EPOCH, 1);
    trigger.postpone(EPOCH, 1);

    assertThat(IntStream.of(599, 600).filter(s -> isDue(trigger, s))).containsExactly(600);
  }

  @Test
  void aHoldByAWrongClockLastsOnePeriod() {
    var trigger = new RunTrigger(Schedule.parse("1m"), EPOCH, () -> 0);
    trigger.cancelled(EPOCH.plusSeconds(1_000_000), 1);

    assertThat(IntStream.of(10, 69, 70).filter(s -> isDue(trigger, s))).containsExactly(70);
  }

  @Test
  void offDoesNotEvenRetry() {
    var trigger = new RunTrigger(Schedule.OFF, EPOCH, () -> 0);
    trigger.failed(EPOCH, 1);

    assertThat(isDue(trigger, 1_000_000)).isFalse();
  }

  @Test
  void aBurstOfBatchesGoesIntoOneRun() {
    RunTrigger trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    trigger.succeeded(Duration.ofSeconds(4), 1);

    assertThat(trigger.isDue(EPOCH, () -> 1)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusMillis(400), () -> 8)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusMillis(800), () -> 8)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusMillis(900), () -> 8)).isTrue();
  }

  @Test
  void aRunWithNothingPendingDoesNotSplitTheNextBurst() {
    RunTrigger trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 100);
    trigger.succeeded(Duration.ofSeconds(4), 1);
    trigger.succeeded(Duration.ofMillis(10), 0);

    assertThat(trigger.isDue(EPOCH, () -> 1)).isFalse();
    assertThat(trigger.isDue(EPOCH.plusMillis(400), () -> 1)).isFalse();
  }

  @Test
  void batchesThatNeverStopComingAreRunAllTheSame() {
    RunTrigger trigger = new RunTrigger(Schedule.NOW, EPOCH, () -> 0);
    trigger.succeeded(Duration.ofSeconds(4), 1);

    assertThat(
            IntStream.range(1, 1000)
                .filter(n -> trigger.isDue(EPOCH.plusMillis(100L * n), () -> n))
                .findFirst())
        .hasValue(81);
  }

  private static boolean isDue(RunTrigger trigger, int second) {
    return trigger.isDue(Instant.ofEpochSecond(second), () -> 1);
  }
}
