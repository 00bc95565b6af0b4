package dev.deltaforge.formats.parse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.NoThreads;
import org.junit.jupiter.api.Test;

class HelperThreadsTest {
  @Test
  void aHelperThatGotNoThreadIsFreeAgain() {
    try (var helpers = new HelperThreads(2)) {
      NoThreads.forAMoment(() -> helpers.share(() -> 1).join());

      assertThat(helpers.share(Thread::currentThread).join()).isNotSameAs(Thread.currentThread());
    }
  }
}
