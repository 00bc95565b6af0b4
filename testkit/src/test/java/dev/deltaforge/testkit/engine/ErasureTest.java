package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full run on request, and a clean-up, leave nothing that no kept version has. */
class ErasureTest {
  record File(String id, byte[] body) {}

  record Size(String id, long size) {}

  record Sizes(boolean isCostly) implements Job {
    @Override
    public void define(Pipeline p) {
      var sizes =
          p.input(Input.of("files", File.class, "id"))
              .map(Size.class, it -> new Size(it.id(), it.body().length));
      var twice = CostlyMap.of("twice", String.class, String.class, id -> id + id).version("1");
      p.output(
          "sizes",
          isCostly ? sizes.costlyMap(twice, Size::id, Size.class, (row, unused) -> row) : sizes,
          "id");
    }
  }

  @TempDir Path folder;
  private final Random random = new Random(1);

  /** The small record lies in a segment, and the large one becomes a difference from its base. */
  @ParameterizedTest
  @ValueSource(ints = {50, 10_000})
  void aRemovedPartOfARecordGoes(int around) throws IOException {
    String secret = noise(32);
    String start = noise(around);
    String end = noise(around);
    Store store = Drivers.newStore(folder, 2);
    try (JobDriver driver =
        new JobDriver(new Sizes(false), store, new ThreadRunner(store.storage(), 1))) {
      driver.submit("files", List.of(file("a", start + secret + end), file("b", start)));
      driver.run();
      driver.submit("files", List.of(file("a", start + end)));
      driver.run();
      store.storage().prepare(Folders.FAILED_RUNS);
      store.storage().putIfAbsent(Folders.FAILED_RUNS + "/1-32", secret.getBytes(ISO_8859_1));
      store.clean(1);
      assertThat(holdersOf(secret)).hasSizeGreaterThan(1);

      driver.run(Mode.FULL);
      store.clean(1);

      assertThat(holdersOf(secret)).isEmpty();
      assertThat(driver.engine().verify(driver.job(), 3).ok()).isTrue();
    }
  }

  @Test
  void theAnswerForOneDeletedRecordOfManyGoes() {
    Store store = Drivers.newStore(folder, 2);
    try (JobDriver driver =
        new JobDriver(new Sizes(true), store, new ThreadRunner(store.storage(), 1))) {
      driver.submit("files", IntStream.range(0, 40).mapToObj(n -> file("f" + n, "x")).toList());
      driver.run();
      driver.submit("files", List.of(Change.delete(new File("f0", new byte[0]))));
      driver.run();
      store.clean(1);

      State state = store.state(driver.run(Mode.FULL).version());

      assertThat(state.digest(AnswerSets.in(state).get(0)).rows()).isEqualTo(39);
    }
  }

  private static Change file(String id, String body) {
    return Change.upsert(new File(id, body.getBytes(ISO_8859_1)));
  }

  private String noise(int length) {
    return new String(random.ints(length, 2, 254).toArray(), 0, length);
  }

  private List<Path> holdersOf(String text) throws IOException {
    List<Path> holders = new ArrayList<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          holders.add(file);
        }
      }
    }
    return holders;
  }
}
