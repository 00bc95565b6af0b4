package dev.deltaforge.lifecycle.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class RecentSizesTest {
  private static final Instant NOON = Instant.parse("2027-01-01T12:59:00Z");

  @Test
  void aClockThatWasAheadMakesNoSizeBeForgotten() {
    RecentSizes sizes = RecentSizes.NONE.with(100, NOON).with(92, hoursLater(1000));

    assertThat(sizes.with(92, NOON).largest()).isEqualTo(100);
  }

  @Test
  void aClockThatWasBehindMakesNoSizeBeForgotten() {
    RecentSizes sizes =
        RecentSizes.NONE.with(100, NOON).with(92, hoursLater(-48)).with(92, hoursLater(-47));

    assertThat(sizes.with(92, hoursLater(2)).largest()).isEqualTo(100);
    assertThat(sizes.with(92, hoursLater(2)).with(92, hoursLater(25)).largest()).isEqualTo(92);
  }

  @Test
  void norOneThatOnlyThatClockHasSeen() {
    RecentSizes sizes = RecentSizes.NONE.with(100, NOON).with(150, hoursLater(-48));

    assertThat(sizes.with(140, NOON).largest()).isEqualTo(150);
  }

  @Test
  void theSizesOfAFastClockDoNotCountAgainWhenTheirHourComes() {
    RecentSizes sizes = RecentSizes.NONE.with(100, hoursLater(48));
    for (int hour = 0; hour < 60; hour++) {
      sizes = sizes.with(90, hoursLater(hour));
      assertThat(sizes.largest()).isEqualTo(hour <= 24 ? 100 : 90);
    }
  }

  @Test
  void aSizeCountsForADayAndAtMostAnHourMore() {
    RecentSizes sizes = RecentSizes.NONE.with(100, NOON).with(95, NOON).with(90, hoursLater(5));
    assertThat(sizes.with(80, hoursLater(24)).largest()).isEqualTo(100);
    assertThat(sizes.with(80, hoursLater(25)).largest()).isEqualTo(90);
    assertThat(sizes.with(80, hoursLater(30)).largest()).isEqualTo(80);
  }

  @Test
  void aClockThatWasAheadKeepsASizeForOneMoreDay() {
    RecentSizes sizes = RecentSizes.NONE.with(100, hoursLater(1000)).with(90, NOON);
    assertThat(sizes.largest()).isEqualTo(100);
    assertThat(sizes.with(90, hoursLater(25)).largest()).isEqualTo(90);
  }

  private static Instant hoursLater(int hours) {
    return NOON.plus(Duration.ofHours(hours));
  }
}
