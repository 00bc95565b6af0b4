package dev.deltaforge.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallShareTest {
  @Test
  void aRunHasAllCallsUnlessABuildHasHalf() {
    try (CallShare build = CallShare.take("shared", /* isBuild= */ true, Map.of("a", 4));
        CallShare run = CallShare.take("shared", /* isBuild= */ false, Map.of("a", 4))) {
      assertThat(build.divisor()).isEqualTo(2);
      assertThat(run.divisor()).isEqualTo(2);
    }
    try (CallShare run = CallShare.take("shared", /* isBuild= */ false, Map.of("a", 4))) {
      assertThat(run.divisor()).isEqualTo(1);
    }
  }

  @Test
  void aBuildsSingleCallHoldsUpNoOtherMap() throws Exception {
    try (CallShare build = CallShare.take("two", /* isBuild= */ true, Map.of("a", 4, "slow", 1));
        CallShare run =
            CompletableFuture.supplyAsync(
                    () -> CallShare.take("two", /* isBuild= */ false, Map.of("a", 4)))
                .get(1, TimeUnit.MINUTES)) {
      assertThat(build.mostTasks()).isEqualTo(1);
      assertThat(run.mostTasks()).isEqualTo(2);
    }
  }

  @Test
  void aSingleCallIsTakenInTurns() {
    CompletableFuture<CallShare> run;
    try (CallShare unused = CallShare.take("single", /* isBuild= */ true, Map.of("a", 1))) {
      run =
          CompletableFuture.supplyAsync(
              () -> CallShare.take("single", /* isBuild= */ false, Map.of("a", 1)));

      assertThat(run.copy().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join()).isNull();
    }
    run.join().close();
  }
}
