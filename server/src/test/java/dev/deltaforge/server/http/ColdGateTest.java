package dev.deltaforge.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.SlowStart;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ColdGateTest {
  @Test
  void aFullGateRefusesARequestBeforeItCanWaitForTheSlowStart() throws InterruptedException {
    Gate gate = new Gate("uploads", 1, 1, Duration.ZERO);
    SlowStart slowStart = new SlowStart();
    gate.await(slowStart);
    assertThat(gate.load()).isZero();

    try (Gate.Pass unused = gate.enter()) {
      assertThatThrownBy(() -> gate.await(slowStart))
          .isInstanceOfSatisfying(
              DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    }
  }
}
