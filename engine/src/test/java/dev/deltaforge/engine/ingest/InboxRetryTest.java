package dev.deltaforge.engine.ingest;

import static dev.deltaforge.engine.ingest.Site.page;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch from the inbox takes three steps: two renames, and the commit. */
class InboxRetryTest extends SiteTest {
  private static final Set<String> STEPS = Set.of("move", "putIfAbsent");
  private static final Submission MONDAY = Submission.fresh().withId("monday");
  private static final String[] PATHS = {"store/inbox/a", "store/inbox/b.jsonl.gz"};
  private static final Map<String, String> PUBLISHED = Map.of("1", "from a", "2", "from b");

  /** The death of a process: no handler sees it. */
  private static final class Death extends Error {
    private static final long serialVersionUID = 1;
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "1,2", "2,2", "3,2"})
  void retryAfterACrashSucceedsOrIsADuplicate(int step, int days) throws IOException {
    dieAfter(step);
    cleanAfter(days);

    assertThat(site.submit(MONDAY, PATHS)).isEqualTo(new Submitted(1, step == 3, 0));

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    assertThat(site.submit(MONDAY, PATHS)).isEqualTo(new Submitted(1, true, 0));
    cleanAfter(4);
    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void retryThatOvertakesALiveFirstTryKeepsItsFiles(int step) throws IOException {
    try {
      submitPausingAfter(step, () -> site.submit(MONDAY, PATHS));
    } catch (DeltaForgeException overtaken) {
      assertThat(overtaken).hasMessageContaining("--id monday");
    }

    assertThat(site.store.accepted()).isEqualTo(1);
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @Test
  void retryIsADuplicateThoughCleanUpTakesTheFilesThatItReads() throws IOException {
    dieAfter(3);
    new Engine(site.store, site.runner).run(site.job, Mode.AUTO);

    assertThat(submitPausing(Set.of("secure"), 1, () -> cleanAfter(0)).duplicate()).isTrue();
    assertThat(site.uploads()).isEmpty();
  }

  @Test
  void filesThatWereNeverAcceptedComeBackToTheInbox() throws IOException {
    dieAfter(2);
    assertThat(inbox()).isEmpty();

    cleanAfter(2);

    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).hasSize(2).allMatch(name -> name.startsWith("unaccepted-"));
    site.submit(inbox().stream().map("store/inbox/"::concat).toArray(String[]::new));
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  private List<String> inbox() {
    return site.store.storage().list("inbox");
  }

  private void cleanAfter(int days) {
    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofDays(days));
    try (Store store = Store.open(site.store.storage(), later)) {
      store.clean(1);
    }
  }

  private void dieAfter(int step) {
    Runnable die =
        () -> {
          throw new Death();
        };
    assertThatThrownBy(() -> submitPausingAfter(step, die)).isInstanceOf(Death.class);
  }

  private void submitPausingAfter(int step, Runnable meanwhile) throws IOException {
    site.file("store/inbox/a/deep/0.jsonl", page(1, "from a") + page(2, "from a"));
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));
    submitPausing(STEPS, step, meanwhile);
  }

  private Submitted submitPausing(Set<String> calls, int step, Runnable meanwhile) {
    AtomicInteger steps = new AtomicInteger();
    InvocationHandler pausing =
        (proxy, method, arguments) -> {
          Object result = method.invoke(site.store.storage(), arguments);
          if (calls.contains(method.getName()) && steps.incrementAndGet() == step) {
            meanwhile.run();
          }
          return result;
        };
    Object storage =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Storage.class}, pausing);
    try (Store store = Store.open((Storage) storage);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      return ingest.submit(MONDAY, Stream.of(PATHS).map(site.folder::resolve).toList());
    }
  }
}
