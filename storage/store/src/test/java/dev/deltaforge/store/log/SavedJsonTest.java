package dev.deltaforge.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SavedJsonTest {
  record Sizes(Map<String, Integer> byPath) {}

  @Test
  void pathsThatCollideInAParsersTableOfNamesAreRead() {
    Map<String, Integer> sizes = new LinkedHashMap<>();
    for (int i = 0; i < 100_000; i++) {
      // The same parts, in any order, have one hash.
      String digits = Integer.toString(100_000 + i);
      sizes.put("inbox/day-1/" + digits.replaceAll(".", "00$0-"), i);
    }

    assertThat(SavedJson.read(SavedJson.write(new Sizes(sizes)), Sizes.class).byPath())
        .hasSize(sizes.size());
  }
}
