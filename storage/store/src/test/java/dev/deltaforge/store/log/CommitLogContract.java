package dev.deltaforge.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.deltaforge.store.log.CommitLog.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the store needs of any {@link CommitLog}. */
public abstract class CommitLogContract {
  /** Enough for a log that drops its entries in groups to drop some. */
  private static final int MANY = 100;

  private CommitLog log;

  /** Returns the test's one log, as a new process sees it. It has no entry at first. */
  protected abstract CommitLog connect();

  /** Undoes all that is not durable. No log that was connected before is used afterwards. */
  protected abstract void losePower();

  @BeforeEach
  void create() {
    log = connect();
    log.create(bytes("first"), bytes("first body"));
  }

  @Test
  void aNewLogHasItsFirstEntry() {
    CommitLog other = connect();

    assertThat(other.knownHead()).isEqualTo(-1);
    assertThat(other.head()).isZero();
    assertThat(other.knownHead()).isZero();
    assertThat(summary(other, 0)).contains("first");
    assertThat(other.read(0, entry -> new String(entry.body(), UTF_8))).contains("first body");
  }

  @Test
  void eachWayOfAskingForTheHeadSeesAnotherProcessAppend() {
    CommitLog other = connect();

    append(log, 1, "a");
    assertThat(other.head()).isEqualTo(1);
    append(log, 2, "b");
    assertThat(other.headUnshared()).isEqualTo(2);
    append(log, 3, "c");
    assertThat(other.peek()).isEqualTo(3);
  }

  @Test
  void aSecondWriterLosesEvenWithTheSameContent() {
    assertThat(append(log, 1, "same")).isEqualTo(Outcome.WON);
    assertThat(append(connect(), 1, "same")).isEqualTo(Outcome.LOST);
  }

  @Test
  void exactlyOneOfManyWritersWinsEachNumber() {
    List<CommitLog> writers = IntStream.range(0, 4).mapToObj(i -> connect()).toList();
    for (long number : LongStream.rangeClosed(1, MANY).toArray()) {
      List<Integer> winners =
          IntStream.range(0, writers.size())
              .parallel()
              .filter(i -> append(writers.get(i), number, "writer " + i) == Outcome.WON)
              .boxed()
              .toList();

      assertThat(winners).hasSize(1);
      assertThat(summary(log, log.head())).contains("writer " + winners.get(0));
    }
  }

  @Test
  void anAppendCannotLeaveAGap() {
    assertThatIllegalArgumentException().isThrownBy(() -> append(log, 2, "early"));
    assertThat(log.head()).isZero();
  }

  @Test
  void aWinOutlastsALossOfPower() {
    for (long number = 1; number <= MANY; number++) {
      assertThat(append(connect(), number, "entry " + number)).isEqualTo(Outcome.WON);
      losePower();

      CommitLog restarted = connect();
      assertThat(summary(restarted, restarted.head())).contains("entry " + number);
    }
  }

  @Test
  void exactlyTheEntriesBeforeTheFirstSparedAreDropped() {
    long spared = fillAndDrop();

    CommitLog other = connect();
    assertThat(other.head()).isEqualTo(MANY);
    for (long number = 0; number <= MANY; number++) {
      assertThat(summary(other, number).isPresent()).as("%d", number).isEqualTo(number >= spared);
    }
  }

  @Test
  void aWriterThatSleptThroughADropCannotTakeADroppedNumber() {
    long spared = fillAndDrop();

    for (long number = 1; number < spared; number++) {
      assertThat(append(connect(), number, "late")).isEqualTo(Outcome.FORGOTTEN);
      assertThat(summary(log, number)).isEmpty();
    }
  }

  /** Returns the first entry that is left. */
  private long fillAndDrop() {
    LongStream.rangeClosed(1, MANY).forEach(number -> append(log, number, "entry"));
    log.dropBefore(MANY);
    long spared = log.firstSpared(MANY);
    assertThat(spared).isBetween(2L, (long) MANY);
    return spared;
  }

  private static Outcome append(CommitLog to, long number, String summary) {
    return to.append(number, bytes(summary), bytes(""));
  }

  private static Optional<String> summary(CommitLog from, long number) {
    return from.read(number, entry -> new String(entry.summary(), UTF_8));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
