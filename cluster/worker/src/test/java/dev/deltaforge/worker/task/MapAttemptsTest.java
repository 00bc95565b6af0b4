package dev.deltaforge.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.worker.task.MapAttempts.Id;
import dev.deltaforge.worker.task.MapAttempts.Instructions;
import dev.deltaforge.worker.task.MapAttempts.Range;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapAttemptsTest {
  private static final FailedRecord RECORD =
      new FailedRecord(
          "in", "k", List.of("k"), "", "", "map in", false, FailedRecord.Cause.EXECUTOR_DIED, "");

  private final Set<String> dead = new HashSet<>();
  private final MapAttempts attempts = new MapAttempts(executor -> !dead.contains(executor));

  @Test
  void deathsInOtherPlacesBlameNobody() {
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(begin(attempt).culprit()).isNull();
      dieIn(attempt, new Range(attempt, attempt + 1, null));
    }
  }

  @Test
  void aSpeculativeAttemptDoesNotAddToTheDeaths() {
    assertThat(begin(0).reports()).isFalse();
    assertThat(begin(1).reports()).isTrue();
    dieIn(0, Range.NONE);
    assertThat(begin(2).waits()).isTrue();
    dieIn(1, new Range(500, 504, null));

    assertThat(begin(2)).isEqualTo(new Instructions(true, false, new Range(500, 504, null), null));
    dieIn(2, new Range(502, 503, RECORD));
    assertThat(begin(3).culprit()).isEqualTo(RECORD);
  }

  @Test
  void twoDeathsBesideASlowAttemptBlameNobody() {
    begin(0);
    begin(1);
    dieIn(1, new Range(5, 6, null));
    begin(2);
    dieIn(2, new Range(5, 6, RECORD));

    assertThat(begin(3).culprit()).isNull();
  }

  @Test
  void aBystanderNarrowsTheSearchTwiceAndNoMore() {
    List<Boolean> narrowed = new ArrayList<>();
    for (int attempt = 0; attempt < 4; attempt++) {
      begin(attempt);
      dieIn(attempt, attempt == 0 ? Range.NONE : new Range(attempt, attempt + 1, null));
      narrowed.add(attempts.hasNarrowed(id(attempt).task()));
    }

    assertThat(narrowed).containsExactly(false, true, true, false);
  }

  @Test
  void successClearsAllSuspicion() {
    begin(0);
    dieIn(0, new Range(1, 2, null));
    begin(1);
    attempts.receive(new MapAttempts.Ends(id(1), true));

    assertThat(begin(2)).isEqualTo(new Instructions(false, false, Range.NONE, null));
  }

  private Instructions begin(int attempt) {
    return attempts.receive(new MapAttempts.Begins(id(attempt)));
  }

  private void dieIn(int attempt, Range range) {
    attempts.receive(new MapAttempts.Maps(id(attempt), range));
    dead.add(id(attempt).executor());
  }

  private static Id id(int attempt) {
    return new Id(new MapAttempts.TaskId(1, 0), attempt, "executor " + attempt);
  }
}
