package dev.deltaforge.examples.linkgraph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Hashes a text so that near-duplicates share a band. Two texts that share 90% of their runs of
 * three words do so 97 times in 100, and two that share half of them under once in 100.
 */
final class MinHash {
  private static final int BANDS = 8;
  private static final int HASHES_IN_A_BAND = 10;
  private static final int FEWEST_WORDS = 10;

  private MinHash() {}

  static List<Long> bandsOf(String text) {
    String[] words = text.split("\\s+", -1);
    if (words.length < FEWEST_WORDS) {
      return List.of();
    }
    long[] least = new long[BANDS * HASHES_IN_A_BAND];
    Arrays.fill(least, Long.MAX_VALUE);
    for (int at = 2; at < words.length; at++) {
      CRC32 shingle = new CRC32();
      shingle.update((words[at - 2] + " " + words[at - 1] + " " + words[at]).getBytes(UTF_8));
      long checksum = shingle.getValue();
      for (int i = 0; i < least.length; i++) {
        least[i] = Math.min(least[i], mix(checksum * least.length + i));
      }
    }
    List<Long> bands = new ArrayList<>();
    for (int from = 0; from < least.length; from += HASHES_IN_A_BAND) {
      bands.add(
          Arrays.stream(least, from, from + HASHES_IN_A_BAND).reduce(0, (a, b) -> mix(a ^ b)));
    }
    return bands;
  }

  /** SplitMix64's finalizer, without its lowest bit. */
  private static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return (z ^ (z >>> 31)) >>> 1;
  }
}
