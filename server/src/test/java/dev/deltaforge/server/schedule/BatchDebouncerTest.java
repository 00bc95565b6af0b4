package dev.deltaforge.server.schedule;

import static java.time.Instant.EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are in tenths of a second, and the last run took 40 of them. */
class BatchDebouncerTest {
  private static final int PAUSE = 5;
  private static final int SHORT_PAUSE = 1;
  private static final int RUN = 40;

  private BatchDebouncer debouncer = new BatchDebouncer();

  @BeforeEach
  void timeARun() {
    debouncer.runTook(Duration.ofMillis(100 * RUN));
  }

  @Test
  void aLoneBatchWaitsOnlyForThePause() {
    assertThat(firstDue(0, t -> t < 10 ? 0 : 1, t -> t < 10 ? 1 : 0)).isEqualTo(10 + PAUSE);
  }

  @Test
  void oneSlowRunDoesNotDelayTheNextButTwoDo() {
    debouncer.runTook(Duration.ofMinutes(1));
    assertThat(firstDue(0, t -> 1, t -> 0)).isEqualTo(PAUSE);

    debouncer.runTook(Duration.ofMinutes(1));
    assertThat(firstDue(0, t -> 1, t -> 0)).isEqualTo(2 * PAUSE);
  }

  @Test
  void theMoreBatchesWaitTheShorterIsThePause() {
    assertThat(firstDue(0, t -> 8, t -> 0)).isEqualTo(PAUSE);
    timeARun();
    assertThat(firstDue(0, t -> 20, t -> 0)).isEqualTo(2);
    timeARun();
    assertThat(firstDue(0, t -> 10_000, t -> 0)).isEqualTo(SHORT_PAUSE);
  }

  @Test
  void aGapAmongTheAcknowledgementsDoesNotSplitABurst() {
    IntUnaryOperator accepted = t -> t < 30 ? 900 : 1000;

    assertThat(firstDue(0, accepted, t -> 1000 - accepted.applyAsInt(t)))
        .isEqualTo(30 + SHORT_PAUSE);
  }

  @Test
  void aBurstMayLastLongerThanManyRuns() {
    assertThat(firstDue(0, t -> 5 * t, t -> 1000 - 5 * t)).isEqualTo(200);
  }

  @Test
  void uploadsThatMoveBetweenServersAsABurstBecomesLateAreStillWaitedFor() {
    IntUnaryOperator moving = t -> t > 2 * RUN - 3 && t < 2 * RUN + 3 ? 30 : 0;

    assertThat(firstDue(0, t -> 5 * t, t -> 1000 - 5 * t - moving.applyAsInt(t))).isEqualTo(200);
  }

  @Test
  void aNewLeaderWaitsForABurstToo() {
    debouncer = new BatchDebouncer();

    assertThat(firstDue(0, t -> t / 10 * 100, t -> 1000 - t / 10 * 100)).isEqualTo(100);
  }

  @Test
  void aSteadyStreamIsCutOffAfterTheUploadsThatHadBegun() {
    assertThat(firstDue(0, t -> t + 1, t -> 3)).isEqualTo(2 * RUN + 2);
  }

  @Test
  void aStragglerIsWaitedForAsLongAsARunTakesAndOnlyOnce() {
    assertThat(firstDue(0, t -> 999, t -> 1)).isEqualTo(RUN);

    timeARun();
    assertThat(firstDue(100, t -> t < 110 ? 0 : 1, t -> t < 110 ? 2 : 1)).isEqualTo(110 + PAUSE);
  }

  @Test
  void aLongUploadDoesNotDelayALoneBatch() {
    assertThat(firstDue(0, t -> t < 100 ? 0 : 1, t -> 1)).isEqualTo(100 + PAUSE);
  }

  @Test
  void aBurstThatIsSlowToStartIsStillOneBurst() {
    IntUnaryOperator accepted = t -> t < 60 ? 0 : t < 80 ? 10 : 1000;

    assertThat(firstDue(0, accepted, t -> 1000 - accepted.applyAsInt(t)))
        .isEqualTo(80 + SHORT_PAUSE);
  }

  @Test
  void uploadsThatAreAllRefusedDoNotPutARunOff() {
    assertThat(firstDue(0, t -> 1, t -> 1 + t % 2)).isEqualTo(2 * RUN);
  }

  @Test
  void aTrickleBesideManyStalledUploadsIsCutOffAfterHalfAMinute() {
    assertThat(firstDue(0, t -> 1 + t / 30, t -> 500)).isEqualTo(300);
  }

  private int firstDue(int from, IntUnaryOperator pending, IntUnaryOperator uploads) {
    return IntStream.range(from, 1000)
        .filter(
            t ->
                debouncer.shouldRun(
                    EPOCH.plusMillis(100L * t), pending.applyAsInt(t), uploads.applyAsInt(t)))
        .findFirst()
        .orElseThrow();
  }
}
