package dev.deltaforge.api.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.TwinCodecs;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TwinsTest {
  record Flat(String text, long large, int small, boolean flag, float share, double ratio) {}

  record Counting(long value) {
    Counting {
      value++;
    }
  }

  record Lowered(String text) {
    Lowered {
      text = new StringBuilder(text.toLowerCase(Locale.ROOT)).toString();
    }
  }

  private static final Flat FLAT = new Flat("a", Long.MIN_VALUE, -1, true, Float.NaN, -0.0);

  private final URLClassLoader other =
      new URLClassLoader(
          new URL[] {Flat.class.getProtectionDomain().getCodeSource().getLocation()}, null);
  private final Twins twins = new Twins(Flat.class.getClassLoader(), other);

  @AfterEach
  void closeLoader() throws IOException {
    other.close();
  }

  @Test
  void aFlatRecordIsCopiedWithoutReflection() {
    Object twin = twins.tryToCopyFlat(FLAT);

    assertThat(twin.getClass().getClassLoader()).isSameAs(other);
    assertThat(twins.back().copy(twin)).isEqualTo(FLAT);
  }

  @Test
  void aConstructorThatChangesAFieldAgainIsRefused() {
    assertThatThrownBy(() -> twins.copy((Object) new Counting(1)))
        .isInstanceOf(RowRefusedException.class)
        .hasMessageContaining("its constructor changes");
  }

  @Test
  void aConstructorMayMakeAnEqualField() {
    assertThat(twins.copy((Object) new Lowered("A"))).hasToString("Lowered[text=a]");
  }

  @Test
  void aTwinCodecReadsStraightIntoTheOtherClasses() {
    Codec<List<Flat>> originals = Codec.of(Flat.class).list();
    RowWriter out = new RowWriter();
    originals.write(out, List.of(FLAT));

    List<?> read =
        TwinCodecs.of(originals, twins::of)
            .orElseThrow()
            .read(new RowReader().reset(out.bytes(), 0));

    assertThat(read.get(0).getClass().getClassLoader()).isSameAs(other);
    assertThat(twins.back().copy(read)).isEqualTo(List.of(FLAT));
  }

  @Test
  void aJobsOwnCodecHasNoTwin() {
    Codec<Flat> own = Codec.from(Codec.of(String.class).shape(), (out, flat) -> {}, in -> FLAT);

    assertThat(TwinCodecs.of(own.list(), twins::of)).isEmpty();
  }
}
