package dev.deltaforge.formats.marker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecognitionSwitchTest {
  private final SeenLines seen = new SeenLines(1 << 20);

  @Test
  void recognitionFollowsTheShareOfEqualLines() {
    assertThat(seen.isWorthAsking()).as("at first").isTrue();
    assertThat(isOnAfterChunksWithEqualPercent(0)).isFalse();
    assertThat(isOnAfterChunksWithEqualPercent(98)).isTrue();
    assertThat(isOnAfterChunksWithEqualPercent(25)).isFalse();
  }

  private boolean isOnAfterChunksWithEqualPercent(int percent) {
    for (int chunk = 0; chunk < 40; chunk++) {
      seen.noteCompared(1_500_000, 15_000L * percent);
    }
    return seen.isWorthAsking();
  }
}
