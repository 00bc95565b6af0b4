package dev.deltaforge.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GateTest {
  @Test
  void refusedRequestsLeaveNoPlaceTaken() throws InterruptedException {
    for (int capacity : new int[] {1, 2}) {
      var gate = new Gate("uploads", 1, capacity, Duration.ZERO);
      try (Gate.Pass only = gate.enter()) {
        assertThatThrownBy(gate::enter).hasMessageContaining("too many uploads");
        assertThat(gate.load()).isEqualTo(1);
      }

      gate.enter().close();
      assertThat(gate.load()).isZero();
    }
  }
}
