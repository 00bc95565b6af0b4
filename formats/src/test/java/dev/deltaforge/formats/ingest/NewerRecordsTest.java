package dev.deltaforge.formats.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewerRecordsTest {
  private static final Input<Site.Page> INPUT = Site.PAGES.orderedBy("seq");

  private static final PendingInput NOTHING = PendingInput.of(List.of());

  @TempDir Path folder;

  @Test
  void oneUndoneRecordIsFoundInWhicheverRoundItFalls() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      String all =
          IntStream.range(0, 200).mapToObj(i -> line(i, "a", i)).collect(Collectors.joining());
      submit(site, all);
      site.publish();
      List<Part> old = submit(site, all);
      State state = site.store.state(1);
      NewerRecords guard = new NewerRecords(site.store, INPUT, 0, old, 4000);
      guard.check(state, NOTHING);

      for (int url = 0; url < 200; url += 25) {
        List<Part> late = submit(site, line(url, "b", url + 1));
        assertThat(guard.isUnaffectedBy(late)).isFalse();
        assertThatThrownBy(() -> guard.check(state, lastBatchOf(site)))
            .hasMessageContainingAll("1 of them", "--reset-order")
            .hasMessageNotContaining("at " + (url + 1))
            .rootCause()
            .hasMessageContaining("at " + (url + 1));
      }
      assertThat(guard.isUnaffectedBy(submit(site, line(7, "b", 0)))).isTrue();
    }
  }

  @Test
  void aRefetchOfWhatTheSnapshotHasLeavesItsVerdict() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      submit(site, line(1, "a", 9) + line(2, "a", 1));
      site.publish();
      List<Part> dump = submit(site, line(1, "a", 5) + line(2, "a", 4) + line(2, "b", 5));
      NewerRecords guard = new NewerRecords(site.store, INPUT, 0, dump, 4000);
      guard.check(site.store.state(1), NOTHING);

      assertThat(guard.isUnaffectedBy(submit(site, line(1, "a", 20)))).isTrue();
      assertThat(guard.isUnaffectedBy(submit(site, line(2, "a", 20)))).isFalse();
    }
  }

  @Test
  void soDoesARefetchOfAnyOfMoreKeysThanTheHeapHolds() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      IntFunction<String> allAt =
          seq ->
              IntStream.range(0, 3000)
                  .mapToObj(i -> line(i, "a", seq))
                  .collect(Collectors.joining());
      submit(site, allAt.apply(9));
      site.publish();
      List<Part> dump = submit(site, allAt.apply(5));
      try (NewerRecords guard = new NewerRecords(site.store, INPUT, 0, dump, 4000)) {
        guard.check(site.store.state(1), NOTHING);

        assertThat(guard.isUnaffectedBy(submit(site, allAt.apply(20)))).isTrue();
        assertThat(guard.isUnaffectedBy(submit(site, line(2999, "b", 21)))).isFalse();
      }
    }
  }

  @Test
  void aLateLineWithoutAValueTakesItsKeysNewerOne() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      submit(site, line(1, "a", 9));
      site.publish();
      State state = site.store.state(1);
      List<Part> old = submit(site, line(1, "a", 5));
      NewerRecords guard = new NewerRecords(site.store, INPUT, 0, old, 4000);
      guard.check(state, NOTHING);

      List<Part> late = submit(site, line(1, "edited", null));

      assertThat(guard.isUnaffectedBy(late)).isFalse();
      assertThatThrownBy(() -> guard.check(state, lastBatchOf(site)))
          .rootCause()
          .hasMessageContaining("at 9");
    }
  }

  @Test
  void aDumpThatChangesMostValuesIsReadAFewTimesHoweverManyKeysItHas() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      String all =
          IntStream.range(0, 2000).mapToObj(i -> line(i, "a", i)).collect(Collectors.joining());
      submit(site, all);
      site.publish();
      List<Part> parts =
          submit(
              site,
              line(0, "a", 0)
                  + IntStream.range(1, 2000)
                      .mapToObj(i -> line(i, "b", 3000))
                      .collect(Collectors.joining()));
      AtomicInteger readings = new AtomicInteger();
      List<Part> dump =
          new AbstractList<>() {
            @Override
            public Part get(int index) {
              readings.addAndGet(index == 0 ? 1 : 0);
              return parts.get(index);
            }

            @Override
            public int size() {
              return parts.size();
            }
          };

      new NewerRecords(site.store, INPUT, 0, dump, 4000).check(site.store.state(1), NOTHING);

      assertThat(readings).hasValueBetween(1, 2);
    }
  }

  /** A version is published whenever the guard opens a file of the kept input. */
  @Test
  void aRefusalIsNoReasonToJudgeAgain() throws IOException {
    try (Site site = new Site(folder, INPUT, "url")) {
      submit(site, line(1, "new", 9));
      site.publish();
      site.file("dump.jsonl", line(1, "old", 5));
      Storage disk = new LocalStorage(folder.resolve("store"));
      AtomicInteger versionsLeft = new AtomicInteger(30);
      Storage busy =
          Intercepted.storage(
              (proxy, method, arguments) -> {
                if (method.getName().equals("open")
                    && arguments[0].toString().startsWith("input/")
                    && versionsLeft.getAndDecrement() > 0) {
                  submit(site, line(1, "new", 9));
                  new Engine(site.store, site.runner, Phases.NONE).run(site.job, Mode.INCREMENTAL);
                }
                try {
                  return method.invoke(disk, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });

      try (Site slow = new Site(folder, Store.open(busy), INPUT, "url")) {
        Submission snapshot = Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
        assertThatThrownBy(() -> slow.submit(snapshot, "dump.jsonl"))
            .hasMessageContaining("--reset-order");
      }

      assertThat(versionsLeft).hasValueBetween(1, 29);
    }
  }

  private static PendingInput lastBatchOf(Site site) {
    return PendingInput.of(List.of(site.lastBatch()));
  }

  private static List<Part> submit(Site site, String lines) throws IOException {
    site.file("a.jsonl", lines);
    site.submit("a.jsonl");
    return site.lastBatch().parts();
  }

  private static String line(int url, String html, Integer seq) {
    return "{\"url\":\"%d\",\"html\":\"%s\",\"seq\":%d}\n".formatted(url, html, seq);
  }
}
