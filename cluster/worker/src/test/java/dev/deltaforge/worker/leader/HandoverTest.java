package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.engine.watch.OutOfHeapException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.FailedRecord.Cause;
import dev.deltaforge.errors.PoisonRecordException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HandoverTest {
  private final AtomicLong head = new AtomicLong(7);
  private final Handover handover = new Handover(head::get, () -> {}, ExecutorWait.IN_FULL);

  static Stream<Throwable> failuresOfThePairs() {
    return Stream.of(
        poison(Cause.HEAP),
        new OutOfHeapException("sum", "k", null),
        new DeltaForgeException(
            ErrorCode.USER_CODE, "Too much direct memory", new OutOfMemoryError("buffer memory")),
        new NoExecutorException("No worker answers."),
        new DeltaForgeException(ErrorCode.UNAVAILABLE, "A task lost two workers."));
  }

  static Stream<Throwable> failuresAnywhere() {
    return Stream.of(
        poison(Cause.THREW),
        new DeltaForgeException(ErrorCode.USER_CODE, "The reducer threw."),
        new DeltaForgeException(ErrorCode.UNAVAILABLE, "No space left on device"));
  }

  @ParameterizedTest
  @MethodSource("failuresOfThePairs")
  void theRunStartsAgainOnSparkAndBlamesNoRecord(Throwable failure) {
    assertThat(handover.after("job", failure))
        .isInstanceOfSatisfying(
            LostBlockException.class, it -> assertThat(it.followsProgress()).isTrue());
    assertThat(handover.reasonFor("job")).isPresent();
    assertThat(handover.reasonFor("another job")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("failuresAnywhere")
  void whatSparkWouldNotCureStaysWithThePairs(Throwable failure) {
    assertThat(handover.after("job", failure)).isSameAs(failure);
    assertThat(handover.reasonFor("job")).isEmpty();
  }

  @Test
  void aLeaderThatHearsNoWorkerFirstLetsAnotherLead() {
    var withRivals = new Handover(head::get, () -> {}, inVain -> false);
    var silence = new NoExecutorException("No worker answers.");

    assertThat(withRivals.after("job", silence)).isSameAs(silence);
    assertThat(withRivals.reasonFor("job")).isEmpty();
  }

  @Test
  void aSlowRecordHasItsSecondChanceOnSpark() {
    Throwable slow = poison(Cause.TIME);

    assertThat(handover.after("job", slow)).isSameAs(slow);
    assertThat(handover.reasonFor("job")).isPresent();
  }

  @Test
  void onlyARunsSecondLossOfBlocksGoesToSpark() {
    Throwable lost = LostBlockException.withWorker("A pair is gone.");

    assertThat(handover.after("job", lost)).isSameAs(lost);
    head.incrementAndGet();
    assertThat(handover.after("job", lost)).isSameAs(lost);
    assertThat(handover.reasonFor("job")).isEmpty();
    assertThat(handover.after("job", lost)).isNotSameAs(lost);
    assertThat(handover.reasonFor("job")).isPresent();
  }

  @Test
  void pairsThatKeepFailingAreTriedEverMoreSeldom() {
    List<Long> versionsOnSpark = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      // Before the last round the pairs publish one.
      long first = head.addAndGet(round == 4 ? 1 : 0);
      var unused = handover.after("job", poison(Cause.HEAP));
      while (handover.reasonFor("job").isPresent()) {
        head.incrementAndGet();
      }
      versionsOnSpark.add(head.get() - first);
    }

    assertThat(versionsOnSpark).containsExactly(1L, 2L, 4L, 8L, 1L);
  }

  private static PoisonRecordException poison(Cause cause) {
    return new PoisonRecordException(
        List.of(new FailedRecord("in", "k", List.of("k"), "", "", "map in", false, cause, "")),
        null);
  }
}
