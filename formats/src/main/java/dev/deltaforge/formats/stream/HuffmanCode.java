package dev.deltaforge.formats.stream;

import java.util.Arrays;
import java.util.zip.ZipException;

/**
 * Decodes one canonical Huffman code of a DEFLATE block (RFC 1951, section 3.2.2).
 *
 * <p>Decoding a symbol gives an <em>entry</em>: the meaning that the caller gave to that symbol,
 * plus the length of its code word, both in bits 0 to 7 and in bits 8 to 11. Short code words are
 * found by one lookup in {@link #table}. Long ones are rare, and are found by {@link #search}.
 */
final class HuffmanCode {
  private static final int LONGEST = 15;

  /** The entry for each value of the input's next bits, or 0 if those are too few to tell. */
  final int[] table;

  private final int tableBits;
  private final int[] meanings;
  private final int[] counts = new int[LONGEST + 1];

  /**
   * For each length: its first code word, and the place of that word's entry in the sorted ones.
   */
  private final int[] firstWords = new int[LONGEST + 1];

  private final int[] firstPlaces = new int[LONGEST + 2];
  private final int[] sorted;

  HuffmanCode(int tableBits, int[] meanings) {
    this.tableBits = tableBits;
    this.meanings = meanings;
    table = new int[1 << tableBits];
    sorted = new int[meanings.length];
  }

  /** Becomes the code in which symbol i has a word of {@code lengths[from + i]} bits, or none. */
  void set(byte[] lengths, int from, int symbols) throws ZipException {
    Arrays.fill(counts, 0);
    for (int symbol = 0; symbol < symbols; symbol++) {
      counts[lengths[from + symbol]]++;
    }
    int word = 0;
    for (int length = 1; length <= LONGEST; length++) {
      word <<= 1;
      firstWords[length] = word;
      firstPlaces[length + 1] = firstPlaces[length] + counts[length];
      word += counts[length];
    }
    // Like zlib, accept unused words only in a code that has no word, or a single one of one bit.
    int used = symbols - counts[0];
    if (word != 1 << LONGEST && !(used <= 1 && used == counts[1])) {
      throw Inflate.corrupt("a Huffman code has too many or too few words");
    }
    int[] places = firstPlaces.clone();
    for (int symbol = 0; symbol < symbols; symbol++) {
      int length = lengths[from + symbol];
      if (length > 0) {
        sorted[places[length]++] = meanings[symbol] + (length << 8) + length;
      }
    }
    fillTable();
  }

  /** Returns the entry of the word that {@code bits} start with, lowest bit first. */
  int search(long bits) throws ZipException {
    int highFirst = Integer.reverse((int) bits);
    for (int length = tableBits + 1; length <= LONGEST; length++) {
      int rank = (highFirst >>> -length) - firstWords[length];
      if (rank < counts[length]) {
        return sorted[firstPlaces[length] + rank];
      }
    }
    throw Inflate.corrupt("it has a word that is not in its Huffman code");
  }

  /** The table for n bits is two copies of the one for n - 1 bits, plus the words of n bits. */
  private void fillTable() {
    table[0] = 0;
    for (int length = 1; length <= tableBits; length++) {
      System.arraycopy(table, 0, table, 1 << length - 1, 1 << length - 1);
      for (int rank = 0; rank < counts[length]; rank++) {
        int lowFirst = Integer.reverse(firstWords[length] + rank) >>> -length;
        table[lowFirst] = sorted[firstPlaces[length] + rank];
      }
    }
  }
}
