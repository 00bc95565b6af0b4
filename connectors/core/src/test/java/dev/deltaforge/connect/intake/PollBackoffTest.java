package dev.deltaforge.connect.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PollBackoffTest {
  private final PollBackoff rests = new PollBackoff();

  @Test
  void looksThatWaitedOutAFaultDoNotLengthenTheRest() {
    assertThat(restAfter(100, 10)).isEqualTo(40);
    assertThat(restAfter(5, 22_000)).isEqualTo(40);
  }

  @Test
  void looksThatAreAlwaysSlowAreFollowedByLongRests() {
    assertThat(restAfter(1, 22_000)).isZero();
    assertThat(restAfter(100, 22_000)).isEqualTo(88_000);
  }

  private long restAfter(int looks, long nanos) {
    return LongStream.range(0, looks).map(look -> rests.nanosAfter(nanos)).toArray()[looks - 1];
  }
}
