package dev.deltaforge.connect.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeySlotsTest {
  @Test
  void eachKeyHasASlotOfItsOwnInExactlyOneShare() {
    int[] shares = new int[10_000];
    var slots = new KeySlots(shares.length, 3_000);
    while (slots.nextShare()) {
      Set<Integer> taken = new HashSet<>();
      for (int i = 0; i < shares.length; i++) {
        byte[] key = Integer.toString(i).getBytes(UTF_8);
        assertThat(slots.find(key)).isEqualTo(KeySlots.NONE);
        int slot = slots.add(key, 0, key.length);
        assertThat(slots.find(key)).isEqualTo(slot);
        if (slot != KeySlots.NONE && taken.add(slot)) {
          shares[i]++;
        }
      }
      assertThat(taken).hasSizeLessThan(3_000);
    }
    assertThat(shares).containsOnly(1);
  }
}
