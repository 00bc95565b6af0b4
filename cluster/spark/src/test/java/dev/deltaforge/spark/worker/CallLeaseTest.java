package dev.deltaforge.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.worker.task.MapAttempts;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallLeaseTest {
  private static final MapAttempts.TaskId TASK = new MapAttempts.TaskId(1, 0);
  private static final MapAttempts.Id FIRST = new MapAttempts.Id(TASK, 1, "a");
  private static final CallLease.Request SECOND =
      new CallLease.Request(new MapAttempts.Id(TASK, 2, "b"));

  private final Set<String> alive = new HashSet<>(Set.of("a", "b"));
  private Instant now = Instant.EPOCH;
  private final CallLease lease = new CallLease(alive::contains, () -> now);

  @BeforeEach
  void letTheFirstAttemptCall() {
    assertThat(lease.grant(new CallLease.Request(FIRST))).isTrue();
  }

  @Test
  void anAttemptThatStartsJustAsTheFirstSucceedsCallsOnlyIfItIsNotKilled() {
    lease.release(new CallLease.Release(FIRST, true));
    assertThat(lease.grant(SECOND)).isFalse();

    now = now.plusSeconds(60);
    assertThat(lease.grant(SECOND)).isTrue();
  }

  @Test
  void anAttemptTakesOverAtOnceFromOneThatFailed() {
    assertThat(lease.grant(SECOND)).isFalse();
    lease.release(new CallLease.Release(FIRST, false));
    assertThat(lease.grant(SECOND)).isTrue();
  }

  @Test
  void anAttemptTakesOverAtOnceFromALostExecutor() {
    lease.release(new CallLease.Release(FIRST, true));
    alive.remove("a");
    assertThat(lease.grant(SECOND)).isTrue();
  }
}
