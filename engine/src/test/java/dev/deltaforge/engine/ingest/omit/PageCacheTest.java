package dev.deltaforge.engine.ingest.omit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PageCacheTest implements FileSystem, OpenFile {
  private final Random random = new Random(1);
  private final byte[] file = new byte[100_000];
  private int reads;

  PageCacheTest() {
    random.nextBytes(file);
  }

  @Test
  void readersShareOneReadOfEachPage() {
    readAtRandom(new PageCache(this, 1 << 20));

    assertThat(reads).isEqualTo(4);
  }

  @Test
  void aCacheThatIsTooSmallReadsAgain() {
    readAtRandom(new PageCache(this, 40_000));

    assertThat(reads).isGreaterThan(100);
  }

  @Test
  void aPageThatFailedItsChecksumIsDropped() {
    PageCache cache = new PageCache(this, 1 << 20);
    OpenFile first = openIn(cache);
    first.read(0, new byte[10], 0, 10);
    file[5] ^= 1;

    assertThat(first.distrust()).isTrue();

    check(first, 0, 10);
    check(openIn(cache), 0, 10);
    assertThat(first.distrust()).isFalse();
  }

  private void readAtRandom(PageCache cache) {
    for (int i = 0; i < 300; i++) {
      int from = random.nextInt(file.length);
      check(openIn(cache), from, Math.min(file.length, from + random.nextInt(70_000)));
    }
  }

  private void check(OpenFile cached, int from, int to) {
    byte[] bytes = new byte[to - from];
    cached.read(from, bytes, 0, bytes.length);
    assertThat(bytes).isEqualTo(Arrays.copyOfRange(file, from, to));
  }

  private OpenFile openIn(PageCache cache) {
    var segment = new Segment("f", 1, file.length - 10, 10, 0, 0, 1, file.length, Digest.EMPTY);
    return cache.viewOf(List.of(segment)).open("f");
  }

  @Override
  public NewFile create(String path) {
    throw new AssertionError("Nothing is written.");
  }

  @Override
  public OpenFile open(String path) {
    return this;
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    reads++;
    System.arraycopy(file, (int) position, into, offset, length);
  }

  @Override
  public void close() {}
}
