package dev.deltaforge.engine.operator.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.operator.input.PendingScan.SmallUploads;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallUploadsTest implements FileIO {
  private final List<String> hints = new ArrayList<>();

  @Test
  void eachFileIsHintedOnceUpToItsLastByteInUse() {
    SmallUploads.prefetch(
        List.of(
            part("a", 300, null),
            part("a", 100, null),
            part("b", 100, new Part.Original("b.gz", 5, 700))),
        this,
        10_000);

    assertThat(hints).containsExactly("a 300", "b 100", "b.gz 705");
  }

  @Test
  void largeFilesAndThoseBeyondTheBudgetAreLeftOut() {
    SmallUploads.prefetch(
        List.of(
            part("large", 17 << 20, null),
            part("a", 10 << 20, null),
            part("b", 10 << 20, null),
            part("c", 100, null)),
        this,
        18 << 20);

    assertThat(hints).containsExactly("a " + (10 << 20), "c 100");
  }

  /** Otherwise an upload that is dealt to 64 shards would be read 32 times over. */
  @Test
  void shardsThatShareAFileDoNotEachReadAllThatPrecedesTheirParts() {
    int partBytes = 256 << 10;
    for (int shard = 1; shard <= 64; shard++) {
      int end = shard * partBytes;
      Segment index = segment("a", end - partBytes + 100, 100);
      Part part = new Part(index, segment("a", end, partBytes - 100), 1 << 20, null, null, null);
      SmallUploads.prefetch(List.of(part), this, 64 << 20);
    }

    assertThat(hints.stream().mapToLong(hint -> Long.parseLong(hint.substring(2))).sum())
        .isLessThan(3 * 64L * partBytes);
  }

  @Override
  public void prefetch(String path, int length) {
    hints.add(path + " " + length);
  }

  @Override
  public NewFile create(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OpenFile open(String path) {
    throw new UnsupportedOperationException();
  }

  private static Part part(String file, int end, Part.Original original) {
    return new Part(
        segment(file, 10, 10), segment(file, end, end - 10), 1000, original, null, null);
  }

  private static Segment segment(String file, int end, int bytes) {
    return new Segment(file, 0, end - 10, 10, 0, 0, 1, bytes, Digest.EMPTY);
  }
}
