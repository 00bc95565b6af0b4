package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A function under {@code tryFlatMap} may complete what its results hold. */
class CompletedResultsTest {
  record Text(long id, List<String> words) {}

  record Part(List<String> words) {}

  record Slice(byte[] bytes, int at) {}

  record Line(String text) {}

  @Test
  void theBlankCellsOfAListThatResultsShareMayBeSet() {
    assertThat(
            lines(
                Part.class,
                (text, out) -> {
                  List<String> cells = new ArrayList<>(Collections.nCopies(3, ""));
                  for (int at = 0; at < 3; at++) {
                    cells.set(at, text.words().get(at));
                    out.accept(new Part(cells));
                  }
                },
                part -> String.join("", part.words())))
        .containsExactly("abc", "abc", "abc");
  }

  @Test
  void anArrayThatResultsShareMayHoldACount() {
    assertThat(
            lines(
                Slice.class,
                (text, out) -> {
                  byte[] count = new byte[1];
                  for (int at = 0; at < 3; at++) {
                    count[0]++;
                    out.accept(new Slice(count, at));
                  }
                },
                it -> it.at() + " of " + it.bytes()[0]))
        .containsExactlyInAnyOrder("0 of 3", "1 of 3", "2 of 3");
  }

  @Test
  void aListMayBeCompletedAfterItsResult() {
    assertThat(
            lines(
                Part.class,
                (text, out) -> {
                  for (String word : text.words()) {
                    List<String> section = new ArrayList<>(List.of("draft"));
                    out.accept(new Part(section));
                    section.set(0, word);
                    section.add("!");
                  }
                },
                part -> String.join("", part.words())))
        .containsExactlyInAnyOrder("a!", "b!", "c!");
  }

  @Test
  void aListThatResultsShareMayGrowAnywhereAndBeSorted() {
    assertThat(
            lines(
                Part.class,
                (text, out) -> {
                  List<String> all = new ArrayList<>();
                  for (String word : text.words()) {
                    all.add(0, word);
                    out.accept(new Part(all));
                    all.sort(null);
                  }
                },
                part -> String.join("", part.words())))
        .containsExactly("abc", "abc", "abc");
  }

  @Test
  void anArrayThatResultsShareMayBeFilledBitByBit() {
    assertThat(
            lines(
                Slice.class,
                (text, out) -> {
                  byte[] all = new byte[4];
                  for (int at = 0; at < 3; at++) {
                    all[at] = (byte) text.words().get(at).charAt(0);
                    all[3] |= (byte) (1 << at);
                    out.accept(new Slice(all, at));
                  }
                },
                it -> new String(it.bytes(), it.at(), 1, StandardCharsets.UTF_8) + it.bytes()[3]))
        .containsExactlyInAnyOrder("a7", "b7", "c7");
  }

  @Test
  void anArgumentThatResultsPointToMayBeUsedUp() {
    record Word(Text of, String word) {}

    assertThat(
            lines(
                Word.class,
                (text, out) -> {
                  while (!text.words().isEmpty()) {
                    out.accept(new Word(text, text.words().remove(0)));
                  }
                },
                it -> it.of().id() + it.word()))
        .containsExactlyInAnyOrder("1a", "1b", "1c");
  }

  @Test
  void aFunctionThatThrowsHasNoResultsToSpoil() {
    assertThat(
            lines(
                Part.class,
                (text, out) -> {
                  out.accept(new Part(text.words()));
                  text.words().clear();
                  throw new IllegalArgumentException();
                },
                Part::toString))
        .isEmpty();
  }

  private static <U> List<String> lines(
      Class<U> type, BiConsumer<Text, Consumer<U>> function, Function<U, String> show) {
    Job job =
        pipeline ->
            pipeline.output(
                "lines",
                pipeline
                    .input(Input.of("texts", Text.class, "id"))
                    .map(Text.class, text -> new Text(text.id(), new ArrayList<>(text.words())))
                    .tryFlatMap(type, function)
                    .results()
                    .map(Line.class, result -> new Line(show.apply(result))),
                "text");
    try (JobDriver driver = JobDriver.of(job)) {
      driver.submit("texts", List.of(Change.upsert(new Text(1, List.of("a", "b", "c")))));
      driver.run();
      return driver.rows("lines", Line.class).stream().map(Line::text).toList();
    }
  }
}
