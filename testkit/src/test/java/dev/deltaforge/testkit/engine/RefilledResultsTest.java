package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A function under {@code tryFlatMap} may complete what its results hold, but not refill it. */
class RefilledResultsTest {
  record Text(long id, List<String> words) {}

  record Part(List<String> words) {}

  record Slice(byte[] bytes, int at) {}

  record Wrapped(Optional<Part> part) {}

  record Line(String text) {}

  @Test
  void aSlidingWindowStopsTheRun() {
    assertIsStopped(
        Wrapped.class,
        (text, out) -> {
          List<String> window = new ArrayList<>(List.of("", ""));
          for (String word : text.words()) {
            window.remove(0);
            window.add(word);
            out.accept(new Wrapped(Optional.of(new Part(window))));
          }
        });
  }

  @Test
  void soDoesAListThatIsClearedAfterItsOnlyResult() {
    assertIsStopped(
        Part.class,
        (text, out) -> {
          List<String> chunk = new ArrayList<>(text.words());
          out.accept(new Part(chunk));
          chunk.clear();
        });
  }

  @Test
  void soDoesALongStackOfWhichOnlyTheTopChanges() {
    assertIsStopped(
        Part.class,
        (text, out) -> {
          List<String> path = new ArrayList<>(Collections.nCopies(1000, "up"));
          for (String word : text.words()) {
            path.add(word);
            out.accept(new Part(path));
            path.remove(path.size() - 1);
          }
        });
  }

  @Test
  void soDoesAnArrayThatIsOverwritten() {
    assertIsStopped(
        Slice.class,
        (text, out) -> {
          byte[] buffer = new byte[4096];
          for (String word : text.words()) {
            buffer[0] = (byte) word.charAt(0);
            out.accept(new Slice(buffer, 0));
          }
        });
    assertIsStopped(
        String[].class,
        (text, out) -> {
          String[] fields = {"same", null};
          for (String word : text.words()) {
            fields[1] = word;
            out.accept(fields);
          }
        });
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

  private static <U> void assertIsStopped(Class<U> type, BiConsumer<Text, Consumer<U>> function) {
    assertThatThrownBy(() -> lines(type, function, result -> "")).hasMessageContaining("refilled");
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
