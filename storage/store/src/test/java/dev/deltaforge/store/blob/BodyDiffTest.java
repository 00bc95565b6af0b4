package dev.deltaforge.store.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.RowWriter;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BodyDiffTest {
  private static final int HEAD = 5;

  private final Random random = new Random(1);
  private final BodyDiff diff = new BodyDiff();

  /** Few letters give many false matches, and a large base leaves its index to a small one. */
  @Test
  void anyBodyComesBackFromAnyBaseAndNoDifferenceExceedsItsLimit() {
    for (int round = 0; round < 20_000; round++) {
      int letters = 1 << random.nextInt(9);
      byte[] base = text(random.nextInt(1 << random.nextInt(12)), letters);
      RowWriter body = new RowWriter();
      for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
        byte[] source = random.nextBoolean() ? base : text(random.nextInt(40), letters);
        int from = random.nextBoolean() ? 0 : random.nextInt(source.length + 1);
        int to = random.nextBoolean() ? source.length : random.nextInt(from, source.length + 1);
        body.writeBytes(source, from, to);
      }

      int size = sizeOfDifference(base, body.toArray(), Integer.MAX_VALUE / 2).orElseThrow();

      if (size > 0) {
        assertThat(sizeOfDifference(base, body.toArray(), size - 1)).isEmpty();
      }
    }
  }

  @Test
  void scatteredTokensOfOtherLengthsAndMovedBlocksCostLittleMoreThanTheNewBytes() {
    byte[] base = text(100_000, 26);
    RowWriter body = new RowWriter();
    for (int block : new int[] {0, 1, 7, 8, 9, 2, 3, 5, 4, 6}) {
      body.writeBytes(base, block * 10_000 + random.nextInt(60), (block + 1) * 10_000);
      body.writeBytes(text(30, 256), 0, 30);
    }

    assertThat(sizeOfDifference(base, body.toArray(), 10 * (30 + 12))).isPresent();
  }

  private Optional<Integer> sizeOfDifference(byte[] base, byte[] body, int mostBytes) {
    RowWriter record = new RowWriter();
    record.writeFixed(7, HEAD);
    record.writeBytes(body, 0, body.length);
    RowWriter row = new RowWriter();
    row.writeFixed(7, HEAD);
    byte[] padded = Arrays.copyOf(base, base.length + random.nextInt(32));
    if (!diff.tryWrite(padded, base.length, record, HEAD, mostBytes, row)) {
      return Optional.empty();
    }
    RowWriter rebuilt = new RowWriter();
    BodyDiff.apply(base, row.bytes(), HEAD, row.length(), rebuilt::writeBytes);
    assertThat(rebuilt.toArray()).isEqualTo(body);
    return Optional.of(row.length() - HEAD);
  }

  private byte[] text(int size, int letters) {
    byte[] bytes = new byte[size];
    for (int at = 0; at < size; at++) {
      bytes[at] = (byte) random.nextInt(letters);
    }
    return bytes;
  }
}
