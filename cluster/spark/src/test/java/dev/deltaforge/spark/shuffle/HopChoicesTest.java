package dev.deltaforge.spark.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class HopChoicesTest {
  @Test
  void everyAttemptOfATaskGetsWhatTheFirstProposed() {
    BitSet oneHop = new BitSet();
    BitSet twoHops = BitSet.valueOf(new byte[] {1});
    HopChoices choices = new HopChoices();
    choices.open(7);

    assertThat(choices.decide(new HopChoices.Proposal(7, 0, twoHops))).isEqualTo(twoHops);
    assertThat(choices.decide(new HopChoices.Proposal(7, 1, oneHop))).isEqualTo(oneHop);
    assertThat(choices.decide(new HopChoices.Proposal(7, 0, oneHop))).isEqualTo(twoHops);
  }
}
