package dev.deltaforge.formats.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;

/** Holds our decoder to the JDK's zlib, without the gzip checksum that would hide its mistakes. */
class InflateTest {
  private static final int SCALE = Integer.getInteger("fuzz.scale", 1);

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));

  @Test
  void givesBackWhatZlibCompressedAtEveryLevelAndStrategy() throws IOException {
    for (int round = 0; round < 150 * SCALE; round++) {
      byte[] data = data(random.nextInt(round % 5 == 0 ? 600_000 : 3_000));

      assertThat(Arrays.mismatch(ours(compress(data)), data)).as("round %d", round).isEqualTo(-1);
    }
  }

  @Test
  void agreesWithZlibOnTheLongestCodeWordsAndTheFarthestMatches() throws IOException {
    for (int round = 0; round < 40 * SCALE; round++) {
      byte[] compressed = RandomDeflate.of(random, 400_000);

      assertThat(Arrays.mismatch(ours(compressed), zlib(compressed).orElseThrow()))
          .as("round %d", round)
          .isEqualTo(-1);
    }
  }

  @Test
  void acceptsDamagedDataExactlyIfZlibDoesAndGivesTheSameBytes() throws IOException {
    int accepted = 0;
    int rounds = 10_000 * SCALE;
    for (int round = 0; round < rounds; round++) {
      byte[] damaged = compress(data(random.nextInt(1_500)));
      for (int flips = 1 + random.nextInt(2); flips > 0; flips--) {
        int reach = random.nextBoolean() ? damaged.length : Math.min(40, damaged.length);
        damaged[random.nextInt(reach)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Optional<byte[]> expected = zlib(damaged);

      if (expected.isPresent()) {
        accepted++;
        assertThat(ours(damaged)).as("round %d", round).isEqualTo(expected.get());
      } else {
        assertThatThrownBy(() -> ours(damaged), "round %d", round).isInstanceOf(IOException.class);
      }
    }
    assertThat(accepted).isBetween(rounds / 10, rounds * 9 / 10);
  }

  @Test
  void dataThatIsCutAnywhereFailsHavingGivenOnlyTrueBytes() throws IOException {
    for (int round = 0; round < 10 * SCALE; round++) {
      byte[] data = data(1_000);
      byte[] whole = compress(data);
      for (int length = 0; length < whole.length; length++) {
        byte[] cut = Arrays.copyOf(whole, length);
        ByteArrayOutputStream given = new ByteArrayOutputStream();

        assertThatThrownBy(() -> inflate(cut, given)).isInstanceOf(IOException.class);
        assertThat(given.toByteArray()).isEqualTo(Arrays.copyOf(data, given.size()));
      }
    }
  }

  /** Skewed bytes, which get long code words, mixed with repeats of every length and distance. */
  private byte[] data(int size) {
    byte[] data = new byte[size];
    double skew = Math.pow(2, random.nextInt(8));
    double repeats = random.nextDouble() / 4;
    for (int at = 0; at < size; ) {
      if (at > 0 && random.nextDouble() < repeats) {
        int distance = 1 + random.nextInt(Math.min(at, 1 << random.nextInt(16)));
        for (int end = at + random.nextInt(1 << random.nextInt(10));
            at < Math.min(end, size);
            at++) {
          data[at] = data[at - distance];
        }
      } else {
        data[at++] = (byte) (-Math.log(1 - random.nextDouble()) * skew);
      }
    }
    return data;
  }

  private byte[] compress(byte[] data) throws IOException {
    Deflater deflater = new Deflater(random.nextInt(10), true);
    deflater.setStrategy(random.nextInt(3));
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(compressed, deflater, true)) {
      int flushAt = random.nextInt(data.length + 1);
      out.write(data, 0, flushAt);
      if (random.nextBoolean()) {
        out.flush();
      }
      out.write(data, flushAt, data.length - flushAt);
    } finally {
      deflater.end();
    }
    return compressed.toByteArray();
  }

  private static Optional<byte[]> zlib(byte[] compressed) {
    Inflater inflater = new Inflater(true);
    try (var in = new InflaterInputStream(new ByteArrayInputStream(compressed), inflater)) {
      return Optional.of(in.readAllBytes());
    } catch (IOException refused) {
      return Optional.empty();
    } finally {
      inflater.end();
    }
  }

  private byte[] ours(byte[] compressed) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    inflate(compressed, out);
    return out.toByteArray();
  }

  /** The input arrives, and the output is taken, in pieces of random sizes. */
  private void inflate(byte[] compressed, ByteArrayOutputStream out) throws IOException {
    int most = 1 << random.nextInt(17);
    InputStream trickle =
        new ByteArrayInputStream(compressed) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, Math.min(length, 1 + random.nextInt(most)));
          }
        };
    Inflate inflate = new Inflate(new BitInput(trickle));
    byte[] piece = new byte[1 + random.nextInt(5_000)];
    for (int count; (count = inflate.read(piece, 0, piece.length)) >= 0; ) {
      out.write(piece, 0, count);
    }
  }
}
