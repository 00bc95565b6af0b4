package dev.deltaforge.api.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Utf8;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowImageTest {
  record Box(Object value) {}

  record Crate(Object value) {}

  private final RowImage images = new RowImage();

  @Test
  void rowsHaveEqualImagesOnlyIfNoFunctionCouldTellThemApart() {
    List<String> first = lookalikes().map(row -> imageOf(row).orElseThrow()).toList();

    assertThat(first).doesNotHaveDuplicates();
    assertThat(lookalikes().map(row -> imageOf(row).orElseThrow())).isEqualTo(first);
  }

  @Test
  void mutableUnorderedUnknownAndLargeRowsHaveNone() {
    assertThat(Stream.of(new ArrayList<>(), new int[1], Set.of(1), new Object(), "x".repeat(500)))
        .allSatisfy(part -> assertThat(imageOf(new Box(List.of(part)))).isEmpty());
  }

  private static Stream<Object> lookalikes() {
    return Stream.of(
        "1",
        Utf8.of("1"),
        Utf8.of("1\0"),
        Utf8.of("12"),
        Utf8.of("123"),
        Utf8.of("124"),
        '1',
        1,
        1L,
        1L << 32,
        1.0f,
        0.0,
        -0.0,
        Double.NaN,
        Double.longBitsToDouble(-1),
        true,
        "true",
        DayOfWeek.MONDAY,
        DayOfWeek.FRIDAY,
        "\ud800",
        "\ufffd",
        new Box(null),
        new Box(""),
        new Crate(""),
        Optional.empty(),
        Optional.of(""),
        List.of("ab", "c"),
        List.of("a", "bc"),
        List.of(List.of("a"), "b"),
        List.of(List.of("a", "b")));
  }

  private Optional<String> imageOf(Object row) {
    return images.of(row, 1000).map(it -> HexFormat.of().formatHex(it.array(), 0, it.limit()));
  }
}
