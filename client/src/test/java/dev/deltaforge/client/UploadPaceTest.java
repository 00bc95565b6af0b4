package dev.deltaforge.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UploadPaceTest {
  private static final int MIB = 1 << 20;

  private long seconds;
  private final UploadPace pace = new UploadPace(() -> TimeUnit.SECONDS.toNanos(seconds));

  @Test
  void withoutEarlierUploadsNoneIsSlow() {
    var first = pace.begin("a", MIB);
    seconds += 100;
    assertThat(pace.isOvertaken(first)).isFalse();
  }

  @Test
  void anUploadGetsTimeForItsSize() {
    sendSomeThatTakeASecond();
    var usual = pace.begin("a", MIB);
    var large = pace.begin("a", 10 * MIB);
    seconds += 3;
    assertThat(pace.isOvertaken(usual)).isTrue();
    assertThat(pace.isOvertaken(large)).isFalse();
  }

  @Test
  void uploadsThatAreLateAtSeveralMachinesStayThere() {
    sendSomeThatTakeASecond();
    var one = pace.begin("a", MIB);
    var other = pace.begin("b", MIB);
    seconds += 3;
    assertThat(pace.isOvertaken(one)).isFalse();

    other.close();
    assertThat(pace.isOvertaken(one)).isTrue();
  }

  private void sendSomeThatTakeASecond() {
    for (int i = 0; i < 10; i++) {
      try (var flight = pace.begin("b", MIB)) {
        seconds++;
        flight.succeeded();
      }
    }
  }
}
