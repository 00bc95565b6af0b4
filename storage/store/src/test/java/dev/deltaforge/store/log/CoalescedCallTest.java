package dev.deltaforge.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class CoalescedCallTest {
  @Test
  void thoseWhoArriveDuringAStepAllShareTheNext() throws Exception {
    Semaphore steps = new Semaphore(0);
    CoalescedCall<Integer, List<Integer>> rounds =
        new CoalescedCall<>(
            requests -> {
              steps.acquireUninterruptibly();
              return List.copyOf(requests);
            });
    List<FutureTask<List<Integer>>> calls = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      int request = i;
      calls.add(new FutureTask<>(() -> rounds.join(request)));
      Thread caller = new Thread(calls.get(i));
      caller.start();
      while (caller.getState() != Thread.State.WAITING) {
        Thread.yield();
      }
    }

    steps.release(2);

    assertThat(calls.remove(0).get()).containsExactly(0);
    for (FutureTask<List<Integer>> call : calls) {
      assertThat(call.get()).containsExactly(1, 2, 3);
    }
  }

  @Test
  void failedStepDoesNotHoldUpTheNext() {
    CoalescedCall<Boolean, String> rounds =
        new CoalescedCall<>(
            fail -> {
              if (fail.get(0)) {
                throw new IllegalStateException();
              }
              return "done";
            });

    assertThatIllegalStateException().isThrownBy(() -> rounds.join(true));
    assertThat(rounds.join(false)).isEqualTo("done");
  }
}
