package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.guard.Outside;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One jar declares many plans, as a file that the guard does not see tells it to. */
class PlanIdentityTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        record Row(String id, long a, long b) {}
        record Wide(String id, long a, long b, long c) {}
        record Best(String id, List<Long> values) {}
        record Mean(String id, double value) {}
        record Limits(long least) {}
        static class Settings { long most = on("object") ? 1 : 2; Settings self = this; }
        static class Category { String name; Category parent; List<Category> children = new ArrayList<>(); }
        static class Closed extends AbstractList<String> {
          public int size() { throw new IllegalStateException("not open yet"); }
          public String get(int i) { return ""; }
        }

        static Category category(String name, Category parent) {
          Category made = new Category();
          made.name = name;
          made.parent = parent;
          if (parent != null) parent.children.add(made);
          return made;
        }

        static boolean on(String name) { return name.equals(dev.deltaforge.guard.Outside.read("@SETTING@")); }

        private final String suffix = on("field") ? "x" : "y";
        private final transient long started = System.nanoTime();

        public void define(Pipeline job) {
          Rows<Row> rows = job.input(Input.of("rows", Row.class, "id"));
          if (on("wide input")) job.input(Input.of("extra", Wide.class, "id"));
          else job.input(Input.of("extra", Row.class, "id"));
          if (on("new input")) job.input(Input.of("more", Row.class, "id"));

          long factor = on("number") ? 2 : 3;
          Limits limits = new Limits(on("record") ? -1 : -2);
          Settings settings = new Settings();
          double[] weights = {1, on("array") ? 0.5 : 0.25};
          var pattern = java.util.regex.Pattern.compile(on("pattern") ? "a" : "b");
          Map<String, Long> rates = Map.of("eur", on("map") ? 1L : 2L);
          // These differ in each process, in their order or their state, and yet are the same.
          Set<Object> words = Collections.newSetFromMap(new IdentityHashMap<>());
          for (int i = 0; i < 20; i++) words.add(new String("w" + i));
          if (on("set")) words.add("more");
          Random unused = new Random();
          Category root = category("all", null);
          Category books = category("books", root);
          Category poems = category(on("cycle") ? "plays" : "poems", books);
          category("maps", on("cycle's wiring") ? books : root);
          // A set without an order, as Set.of is, may be walked from any of its members.
          List<Category> members = on("order") ? List.of(poems, root) : List.of(root, poems);
          Collection<Category> categories = Collections.unmodifiableCollection(members);
          Deque<String> stages = new ArrayDeque<>(on("deque") ? List.of("a", "b") : List.of("b", "a"));
          long[] bits = {1, on("longs") ? 2 : 3};
          List<String> closed = new Closed();
          Rows<Row> mapped = rows.map(Row.class, row -> {
            Objects.hash(limits, settings, weights, pattern, rates, words, unused, started);
            Objects.requireNonNull(List.of(categories, stages, bits, closed));
            return new Row(row.id() + suffix, row.a() * factor, row.b());
          });
          Rows<Row> kept = mapped.filter(on("lambda") ? row -> row.a() > 0 : row -> row.b() > 0);

          var groups = (on("wiring") ? mapped : kept).groupBy(String.class, Row::id);
          var best = groups.reduce(on("name") ? "first" : "best",
              Reducers.top(on("k") ? 20 : 10, Long.class, on("method") ? Row::b : Row::a));
          job.output("best", best.map(Best.class, Best::new), "id");
          ToDoubleFunction<Row> a = Row::a;
          Reducer<Row, Double> mean = on("reducer") ? Reducers.exactSum(a) : Reducers.mean(a);
          job.output("mean", rows.groupBy(String.class, Row::id).reduce("mean", mean).map(Mean.class, Mean::new), "id");
          job.output("kept", kept, on("key") ? new String[] {"id", "a"} : new String[] {"id"});
          if (on("table")) job.output("again", kept, "id");
        }
      }""";

  private static Path jar;

  @TempDir Path folder;
  private Store store;
  private JobCode usual;

  @BeforeAll
  static void compile(@TempDir Path shared) throws IOException {
    jar =
        JobJars.build(
            shared,
            shared.resolve("mine.jar"),
            SOURCE.replace("@SETTING@", shared.resolve("setting").toString()));
  }

  @BeforeEach
  void deploy() {
    set("");
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    usual = Jobs.deploy(store, "Mine", List.of(jar));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void theSameDeclarationHasTheSameIdentityInEveryProcess() {
    assertThat(inAnotherProcess("nothing").identity()).isEqualTo(usual.identity());
  }

  @Test
  void objectsThatReferToEachOtherHashAlikeWhicheverIsMetFirst() {
    assertThat(inAnotherProcess("order").identity()).isEqualTo(usual.identity());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "table",
        "key",
        "wiring",
        "name",
        "k",
        "reducer",
        "lambda",
        "method",
        "number",
        "field",
        "record",
        "object",
        "array",
        "pattern",
        "map",
        "set",
        "cycle",
        "cycle's wiring",
        "deque",
        "longs",
        "wide input"
      })
  void anotherPlanFromTheSameJarIsAnotherJob(String change) {
    assertThat(inAnotherProcess(change).identity()).isNotEqualTo(usual.identity());
  }

  @Test
  void aChangeMarksItsOwnStepAndThoseDownstreamOnly() {
    List<PlanFingerprint.Step> changed = new ArrayList<>(inAnotherProcess("k").plan().steps());

    changed.removeAll(usual.plan().steps());

    assertThat(changed)
        .extracting(PlanFingerprint.Step::name)
        .containsExactly("best", "map to Best", "table best");
  }

  @Test
  void anotherPlanIsNotRunOnTheOldState() throws IOException {
    try (Ingest ingest = Jobs.ingest(store, 1);
        ThreadRunner runner = new ThreadRunner(store.storage(), 1)) {
      Path batch = Files.writeString(folder.resolve("a"), "{\"id\":\"a\",\"a\":1,\"b\":1}");
      ingest.submit(Submission.fresh().withInput("rows"), List.of(batch));
      Engine engine = Lifecycle.engine(store, runner);
      engine.run(usual, Mode.AUTO);

      RunReport report = engine.run(inAnotherProcess("table"), Mode.INCREMENTAL);

      assertThat(report.reason()).contains("the same jars declared another plan", "'table again'");
      assertThat(store.head().table("again").digest().rows()).isEqualTo(1);
    }
  }

  @Test
  void anExecutorWithAnotherPlanRefusesAndNamesTheStep() {
    JobName drivers = JobName.of(inAnotherProcess("k"));
    set("");

    assertThatThrownBy(() -> drivers.load(store.storage()))
        .hasMessageContainingAll("another plan", "step 'best'");

    set("k");
    assertThat(drivers.load(store.storage()).tables()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wide input", "new input"})
  void aProcessThatDeclaresAnInputOtherwiseThanItWasDeployedIsRefused(String change) {
    try (Store other = Store.create(new LocalStorage(folder.resolve("other")), 2)) {
      // Unlike Jobs.deploy, this leaves the job unloaded, as it is in another process.
      new DeploymentWriter(
              other, new CandidateJob(JobOrigin.of("Mine", JobSpec.of(List.of(jar), Map.of()))))
          .make(OptionalLong.empty(), head -> {});
      set(change);

      assertThatThrownBy(() -> Jobs.current(other)).hasMessageContaining("it was deployed with");
    }
  }

  private void set(String setting) {
    Outside.write(jar.resolveSibling("setting"), setting);
  }

  private JobCode inAnotherProcess(String setting) {
    set(setting);
    return JobLoader.define(store.storage(), "Mine", Bundle.of(usual), JobBinding.NONE);
  }
}
