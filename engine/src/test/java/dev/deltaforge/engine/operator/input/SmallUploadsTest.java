package dev.deltaforge.engine.operator.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.operator.Slice;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallUploadsTest implements FileSystem {
  private final List<String> hints = new ArrayList<>();

  @Test
  void eachFileIsHintedOnceUpToItsLastByteInUse() {
    SmallUploads.prefetch(
        List.of(
            slice("a", 300, null),
            slice("a", 100, null),
            slice("b", 100, new Part.Original("b.gz", 5, 700))),
        this,
        10_000);

    assertThat(hints).containsExactly("a 300", "b 100", "b.gz 705");
  }

  @Test
  void largeFilesAndThoseBeyondTheBudgetAreLeftOut() {
    SmallUploads.prefetch(
        List.of(
            slice("large", 17 << 20, null),
            slice("a", 10 << 20, null),
            slice("b", 10 << 20, null),
            slice("c", 100, null)),
        this,
        18 << 20);

    assertThat(hints).containsExactly("a " + (10 << 20), "c 100");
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

  private static Slice slice(String file, int end, Part.Original original) {
    return Slice.whole(new Part(endingAt(file, end - 10), endingAt(file, end), 1, original));
  }

  private static Segment endingAt(String file, int end) {
    return new Segment(file, 0, end - 10, 10, 0, 0, 1, 10, Digest.EMPTY);
  }
}
