package dev.deltaforge.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallShareTest {
  @Test
  void aRunHasAllCallsUnlessABuildHasHalf() {
    try (CallShare build = CallShare.take("shared", /* isBuild= */ true, 4);
        CallShare run = CallShare.take("shared", /* isBuild= */ false, 4)) {
      assertThat(build.divisor()).isEqualTo(2);
      assertThat(run.divisor()).isEqualTo(2);
    }
    try (CallShare run = CallShare.take("shared", /* isBuild= */ false, 4)) {
      assertThat(run.divisor()).isEqualTo(1);
    }
  }

  @Test
  void aSingleCallIsTakenInTurns() {
    CompletableFuture<CallShare> run;
    try (CallShare unused = CallShare.take("single", /* isBuild= */ true, 1)) {
      run = CompletableFuture.supplyAsync(() -> CallShare.take("single", /* isBuild= */ false, 1));

      assertThat(run.copy().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join()).isNull();
    }
    run.join().close();
  }
}
