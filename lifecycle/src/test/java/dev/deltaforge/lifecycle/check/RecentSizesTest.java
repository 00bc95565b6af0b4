package dev.deltaforge.lifecycle.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class RecentSizesTest {
  private static final Instant NOON = Instant.parse("2027-01-01T12:59:00Z");

  @Test
  void wrongClocksMakeNoSizeBeForgotten() {
    RecentSizes sizes = RecentSizes.NONE.with(100, NOON);
    for (int run = 0; run < 100; run++) {
      sizes = sizes.with(92, hoursLater(new int[] {-720, -48, 0, 1000}[run % 4]));
      assertThat(sizes.largest()).isEqualTo(100);
    }
  }

  @Test
  void aSizeCountsForTheNext24HoursThatHaveAVersion() {
    for (int step : new int[] {1, 24}) {
      RecentSizes sizes = RecentSizes.NONE.with(100, hoursLater(1000));
      for (int run = 1; run < 40; run++) {
        sizes = sizes.with(90, hoursLater(run * step));
        assertThat(sizes.largest()).isEqualTo(run <= 24 ? 100 : 90);
      }
    }
  }

  private static Instant hoursLater(int hours) {
    return NOON.plus(Duration.ofHours(hours));
  }
}
