package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a module depends on, what it may hand to another, and what it shares with none. */
class ModulesTest {
  /** It counts the notes by a key, of which each test gives the expression. */
  private static final String COUNT =
      """
      import java.nio.file.*;
      public class Count implements JobModule<Keyed<String, Long>> {
        record Note(String id, String text) {}
        static String key(java.util.concurrent.Callable<Object> code) {
          try { return "" + code.call(); } catch (Exception e) { throw new IllegalStateException(e); }
        }
        public Keyed<String, Long> define(Pipeline job) {
          %s
          return job.input(Input.of("notes", Note.class, "id"))
              .groupBy(String.class, note -> key(() -> %s)).reduce("count", Reducers.count());
        }
      }""";

  private static final String WHOLE =
      """
      public class Whole implements Job {
        record Word(String word, long count) {}
        public void define(Pipeline job) {
          int factor = job.parameters().integer("factor", 1);
          %s
          job.output("words", job.include(Count.class).map(Word.class, (word, n) -> new Word(%s, factor * n)), "word");
        }
      }""";

  @TempDir Path folder;
  private final Map<String, String> sources = new HashMap<>();
  private final Map<String, String> parameters = new HashMap<>();
  private final Map<String, Path> files = new HashMap<>();
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> properties = new HashMap<>();
  private Optional<ZoneId> zone = Optional.empty();
  private Store store;
  private WordStore words;

  @BeforeEach
  void open() {
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    words = new WordStore(store);
    sources.put("Whole.java", WHOLE.formatted("", "word"));
    countBy("", "note.text()");
  }

  @AfterEach
  void close() {
    words.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          parameter | String k = job.parameters().string("K", "none"); | k
          file      | String k = job.parameters().string("K", "");     | k.isEmpty() ? k : Files.readString(Path.of(k))
          variable  | '' | System.getenv("K")
          variable  | '' | new TreeMap<>(System.getenv()).get("K")
          property  | '' | System.getProperty("K")
          property  | '' | new HashMap<>(System.getProperties()).get("K")
          zone      | '' | java.time.ZoneId.systemDefault()
          resource  | '' | Count.class.getResource("K") == null ? "" : new Scanner(Count.class.getResourceAsStream("K")).next()
          """)
  void aModuleIsRebuiltWhenSomethingThatItAskedForAppearsOrChanges(
      String kind, String setUp, String key) throws IOException {
    countBy(setUp, key);
    build();
    for (String value : List.of("Asia/Tokyo", "Europe/Oslo")) {
      switch (kind) {
        case "parameter" -> parameters.put("K", value);
        case "file" -> files.put("K", Files.writeString(folder.resolve("k.txt"), value));
        case "variable" -> variables.put("K", value);
        case "property" -> properties.put("K", value);
        case "zone" -> zone = Optional.of(ZoneId.of(value));
        default -> sources.put("K", value);
      }

      assertThat(redeploy().action()).isEqualTo("rebuild");
      assertThat(words.words()).contains("[{\"word\":\"%s\",\"count\":1}]".formatted(value));
    }

    parameters.put("factor", "7");
    assertThat(redeploy().action()).isEqualTo("keep");
    assertThat(store.head().report().get("reason").asText()).endsWith("('table words')");
    assertThat(words.words()).contains("\"count\":7");
  }

  @Test
  void whatOnlyAnotherModuleAsksForRebuildsNothingUpstream() throws IOException {
    sources.put(
        "Whole.java",
        WHOLE.formatted("job.file(\"K\");", "System.getenv(\"K\") + System.getProperty(\"K\")"));
    files.put("K", Files.writeString(folder.resolve("k.txt"), "old"));
    build();
    Files.writeString(files.get("K"), "new");
    variables.put("K", "a");
    properties.put("K", "b");

    assertThat(redeploy().action()).isEqualTo("keep");
    assertThat(words.words()).contains("\"ab\"");
  }

  @Test
  void aClassThatOneEarlierRunNeededCountsThroughLaterDeployments() throws IOException {
    String rare = "class Rare { static String name() { return \"%s\"; } }";
    countBy("", "note.text().equals(\"owl\") ? Rare.name() : note.text()");
    sources.put("Rare.java", rare.formatted("unused"));
    build();
    sources.put("Rare.java", rare.formatted("old"));
    assertThat(redeploy().action()).isEqualTo("keep");
    words.submit("notes", "owl");
    words.publish(Mode.INCREMENTAL);
    // This job's loaders never ask for the class.
    parameters.put("factor", "2");
    assertThat(redeploy().action()).isEqualTo("keep");
    words.submit("notes", "fox");
    words.publish(Mode.INCREMENTAL);

    sources.put("Rare.java", rare.formatted("new"));

    assertThat(redeploy().reason()).isEqualTo("the class Rare changed");
    assertThat(words.words()).contains("\"new\"").doesNotContain("\"old\"");
  }

  @Test
  void aResourceThatIsRemovedCounts() throws IOException {
    countBy("", "Count.class.getResource(\"K\") != null");
    sources.put("K", "");
    build();
    sources.remove("K");

    assertThat(redeploy().reason()).contains("that it used is missing");
    assertThat(words.words()).contains("\"false\"");
  }

  @Test
  void aModuleThatAsksForTooMuchToRecordDependsOnEverything() throws IOException {
    countBy(
        "",
        "{ for (int i = 0; i < 30_000; i++) Count.class.getResource(\"no\" + i); return Count.class.getResource(\"K\") != null; }");
    build();
    sources.put("K", "");

    assertThat(redeploy().action()).isEqualTo("rebuild");
    assertThat(words.words()).contains("\"true\"");
  }

  @Test
  void eachModuleHasItsOwnStaticFieldsAndPlugIns() throws IOException {
    sources.put(
        "Name.java",
        "public class Name { static String value = \"\"; static String find() { return ServiceLoader.load(Name.class).findFirst().get().own(); } String own() { return value; } }");
    sources.put("META-INF/services/Name", "Name");
    countBy("Name.value += \"first\";", "Name.find()");
    sources.put("Whole.java", WHOLE.formatted("Name.value += \"second\";", "word + Name.find()"));

    build();

    assertThat(words.words()).contains("\"firstsecond\"");
  }

  /** Reflection gets past the hook that lends the module's own loader to a look-up. */
  @Test
  void whatIsLoadedThroughTheSharedContextLoaderCountsForEveryModule() throws IOException {
    countBy(
        "",
        "new Scanner(((ClassLoader) Thread.class.getMethod(\"getContextClassLoader\").invoke(Thread.currentThread())).getResourceAsStream(\"K\")).next()");
    sources.put("K", "old");
    build();
    sources.put("K", "new");

    assertThat(redeploy().reason()).isEqualTo("the resource K changed");
    assertThat(words.words()).contains("\"new\"");
  }

  @Test
  void aRefusalInAModuleFailsTheRunEvenIfItIsCaught() throws IOException {
    Path outside = Files.writeString(folder.resolve("outside"), "a");
    countBy(
        "",
        "{ try { return Files.readString(Path.of(\"%s\")); } catch (SecurityException e) { return 0; } }"
            .formatted(outside));

    assertThatThrownBy(this::build).hasMessageContainingAll("may not", "--file");
    assertThat(store.head().number()).isZero();
  }

  @Test
  void aStepThatCapturesAnotherValueIsRebuiltThoughItsModuleIsUnchanged() throws IOException {
    countBy("long now = System.nanoTime();", "now");
    build();
    parameters.put("factor", "1");

    assertThat(deployer().preview(store).steps())
        .extracting(BackfillReport.Step::name, BackfillReport.Step::reason)
        .contains(tuple("count", "define() has declared it with other values"));
  }

  /** The planner numbers namesakes in the order of the tables, which another module decides. */
  @Test
  void stepsOfOneNameDoNotGetEachOthersState() throws IOException {
    sources.put(
        "Count.java",
        """
        public class Count implements JobModule<List<Keyed<String, Long>>> {
          record Note(String id, String text) {}
          public List<Keyed<String, Long>> define(Pipeline job) {
            Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
            return java.util.stream.Stream.of("first", "second").map(java.util.concurrent.atomic.AtomicReference::new)
                .map(key -> notes.groupBy(String.class, note -> key.get()).reduce("count", Reducers.count())).toList();
          }
        }""");
    sources.put(
        "Whole.java",
        """
        public class Whole implements Job {
          record Word(String word, long count) {}
          public void define(Pipeline job) {
            int pick = job.parameters().integer("pick", 0);
            job.output("words", job.include(Count.class).get(pick).map(Word.class, Word::new), "word");
            job.output("others", job.include(Count.class).get(1 - pick).map(Word.class, Word::new), "word");
          }
        }""");
    build();
    parameters.put("pick", "1");

    assertThat(redeploy().action()).isEqualTo("keep");
    assertThat(words.words()).contains("\"second\"");
  }

  /** The order of a {@code Map.of} differs between processes. */
  @Test
  void theOrderOfAMapThatAModuleReturnsRebuildsNothing() throws IOException {
    // The guard does not see this setting.
    Security.setProperty("modules.order", "a b");
    sources.put(
        "Count.java",
        """
        public class Count implements JobModule<Map<String, Keyed<String, Long>>> {
          record Note(String id, String text) {}
          public Map<String, Keyed<String, Long>> define(Pipeline job) {
            Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
            Map<String, Keyed<String, Long>> all = new LinkedHashMap<>();
            for (String key : java.security.Security.getProperty("modules.order").split(" "))
              all.put(key, notes.groupBy(String.class, note -> key).reduce("count", Reducers.count()));
            return all;
          }
        }""");
    sources.put(
        "Whole.java", WHOLE.formatted("", "word").replace(".class).map", ".class).get(\"a\").map"));
    build();
    Security.setProperty("modules.order", "b a");
    parameters.put("factor", "2");

    redeploy();

    assertThat(store.head().report().get("reason").asText()).endsWith("('table words')");
  }

  /** Its steps would use the other module's result, and yet not be rebuilt with that module. */
  @Test
  void aFunctionCannotIncludeAFurtherModule() {
    sources.put(
        "Prefix.java",
        "public class Prefix implements JobModule<String> { public String define(Pipeline job) { return \"old\"; } }");
    countBy("", "job.include(Prefix.class)");
    sources.put("Whole.java", WHOLE.formatted("job.include(Prefix.class);", "word"));

    assertThatThrownBy(this::build).hasMessageContaining("Include the module Prefix in define()");
  }

  @Test
  void aStepOfAnyNameCanBeHandedOver() throws IOException {
    sources.put("Count.java", sources.get("Count.java").replace("\"count\"", "\"tried words\""));

    build();

    assertThat(words.words()).contains("\"fox\"");
  }

  @Test
  void aProviderThatOneModuleInstallsIsHiddenFromTheOthersAndTheEngine() throws IOException {
    countBy(
        "",
        "Optional.ofNullable(java.security.Security.getProvider(\"Mod\")).map(it -> it.getInfo()).orElse(\"none\")");
    install("old");
    build();
    install("new");

    assertThat(redeploy().action()).isEqualTo("keep");
    words.tick("owl");

    assertThat(words.words()).contains("none").doesNotContain("old", "new");
    assertThat(Security.getProvider("Mod")).isNull();
  }

  private void install(String info) {
    sources.put(
        "Install.java",
        """
        public class Install implements JobModule<Integer> {
          public Integer define(Pipeline job) {
            return java.security.Security.addProvider(new java.security.Provider("Mod", "1", "%s") {});
          }
        }"""
            .formatted(info));
    sources.put(
        "Whole.java",
        WHOLE.formatted("job.include(Count.class); job.include(Install.class);", "word"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"another thread", "a failed run", "a shadow build"})
  void aClassCountsWhereverItWasFirstNeeded(String where) throws IOException {
    String rare = "class Rare { static String name() { return \"%s\"; } }";
    countBy(
        "",
        """
        { if (note.text().equals("fox")) return "fox";
          String name = java.util.concurrent.CompletableFuture.supplyAsync(() -> Rare.name()).get();
          return name.substring(note.text().equals("bad") ? 9 : 0); }""");
    sources.put("Rare.java", rare.formatted("old"));
    build();
    switch (where) {
      case "another thread" -> words.tick("owl");
      case "a failed run" -> {
        words.put("notes", "k", "bad");
        assertThatThrownBy(() -> words.publish(Mode.INCREMENTAL)).hasMessageContaining("begin 9");
        words.put("notes", "k", "owl");
        words.publish(Mode.INCREMENTAL);
      }
      default -> {
        parameters.put("factor", "2");
        deployer().deployTo(store);
        assertThat(words.build(() -> words.tick("owl"))).isPresent();
      }
    }
    assertThat(words.words()).contains("\"old\"");
    sources.put("Rare.java", rare.formatted("new"));

    assertThat(redeploy().reason()).isEqualTo("the class Rare changed");
    assertThat(words.words()).contains("\"new\"").doesNotContain("\"old\"");
  }

  @Test
  void rowsAndKeysOfEveryTypeReachAnotherModuleInItsOwnClasses() throws IOException {
    sources.put(
        "Count.java",
        """
        public class Count implements JobModule<Count.Offer> {
          enum Kind { PLAIN, ODD { public String toString() { return "odd"; } } }
          record Note(String id, String text) {}
          record Key(Kind kind, java.math.BigDecimal price) {}
          record Rich(Key key, Optional<Key> maybe, List<Key> list, Set<Kind> set, Map<Kind, Key> map, byte[] bytes, double x) {}
          record Offer(int limit, Map<String, Rows<Rich>> rows, Keyed<Key, List<Key>> keyed) {}
          public Offer define(Pipeline job) {
            Key key = new Key(Kind.ODD, new java.math.BigDecimal("1.50"));
            Rows<Rich> rows = job.input(Input.of("notes", Note.class, "id")).map(Rich.class, note ->
                new Rich(key, Optional.of(key), List.of(key), EnumSet.of(Kind.PLAIN), Map.of(Kind.ODD, key), new byte[] {4}, 0.5));
            return new Offer(3, Map.of("rich", rows), rows.groupBy(Key.class, Rich::key).reduce("top", Reducers.top(2, Key.class, Rich::key)));
          }
        }""");
    sources.put(
        "Whole.java",
        """
        public class Whole implements Job {
          record Word(String word, long count) {}
          public void define(Pipeline job) {
            Count.Offer offer = job.include(Count.class);
            int limit = offer.limit();
            var byKey = offer.rows().get("rich").groupBy(Count.Key.class, Count.Rich::key);
            var count = byKey.reduce("count", Reducers.count());
            Rows<Word> zipped = Keyed.zip("zip", List.of(offer.keyed(), count), Word.class, (key, row) ->
                new Word(key.price() + " " + row.get(offer.keyed(), null).get(0).price(), row.get(count, 0L)));
            job.output("words", byKey.join("join", offer.keyed(), Word.class, (it, top) -> new Word(
                List.of(it.maybe().get().kind(), it.list().equals(top), it.set().contains(Count.Kind.PLAIN),
                    it.map().get(Count.Kind.ODD).price(), it.bytes()[0], it.x()).toString(), limit)).union(zipped), "word");
          }
        }""");

    build();

    assertThat(words.words())
        .contains("\"[odd, true, true, 1.50, 4, 0.5]\",\"count\":3", "\"1.5 1.50\",\"count\":1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''             | return job.include(Odd.class); | Whole includes Odd includes Odd
          private Odd() {} | return null;                   | must be a public class, with a public constructor
          ''             | return new StringBuilder();    | cannot hand StringBuilder to another
          ''             | return job.include(Count.class).map(Object.class, (word, n) -> n); | cannot hand Object to another
          ''             | return job.input(Input.of("notes", Count.Note.class, "id"));       | is declared twice
          """)
  void aMistakeIsNamedAtDeploy(String members, String body, String message) {
    sources.put(
        "Odd.java",
        "public class Odd implements JobModule<Object> { %s public Object define(Pipeline job) { %s } }"
            .formatted(members, body));
    sources.put("Whole.java", WHOLE.formatted("job.include(Odd.class);", "word"));

    assertThatThrownBy(this::deployer)
        .isInstanceOf(DeltaForgeException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (long n) { public long n() { return -n; } } | new Row(2) | row.n() | -2
          (Map<String, String> m) {} | new Row(noCase("x")) | row.m().get("KEY") | x
          (Map<String, Kind> m) {} | new Row(noCase(Kind.B)) | row.m().get("KEY") == Kind.B | true
          (Map<String, List<String>> m) {} | new Row(Collections.unmodifiableMap(noCase(List.of("x")))) | row.m().get("KEY") | [x]
          (List<Set<String>> s) {} | new Row(List.of(noCase(1).descendingKeySet())) | row.s().get(0).contains("KEY") | true
          (Set<Note> s) {} | new Row(byId(note)) | row.s().contains(new Note(row.s().iterator().next().id(), "")) | true
          (Set<Kind> s) { Row { s = Set.copyOf(s); } } | new Row(EnumSet.allOf(Kind.class)) | row.s().size() | 4
          (Map<Kind, byte[]> m) { Row { m = new HashMap<>(m); } } | new Row(Map.of(Kind.A, new byte[1], Kind.C, new byte[2])) | row.m().get(Kind.C).length | 2
          (String s) { Row { s = s.trim(); } } | new Row(" x ") | row.s() | x
          """)
  void aRowBehavesInTheNextModuleAsInItsOwn(String type, String made, String read, String word)
      throws IOException {
    handOver(type, made, read);

    assertThat(words.words()).contains("\"word\":\"%s\"".formatted(word));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (String s) { Row { s = s + "!"; } } | new Row("a")
          (byte[] s) { Row { s[0]++; } }      | new Row(new byte[1])
          """)
  void aRowThatItsConstructorWouldChangeAgainIsRefusedByName(String type, String made) {
    assertThatThrownBy(() -> handOver(type, made, "1"))
        .isNotInstanceOf(PoisonRecordException.class)
        .hasMessageContainingAll("cannot hand Row", "constructor");
  }

  @Test
  void stateThatAChangedMapHasFedIsNotKept() throws IOException {
    // The guard does not see this setting, which stands for a clock.
    Security.setProperty("modules.clock", "morning");
    sources.put(
        "Count.java",
        """
        public class Count implements JobModule<Rows<Count.Note>> {
          record Note(String id, String text) {}
          record Word(String word, long count) {}
          public Rows<Note> define(Pipeline job) {
            Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
            job.output("words", notes.groupBy(String.class, note -> note.text() + java.security.Security.getProperty("modules.clock"))
                .totals("count", Word.class), "word");
            return notes;
          }
        }""");
    sources.put(
        "Whole.java",
        """
        public class Whole implements Job {
          public void define(Pipeline job) {
            job.output("copy" + job.parameters().integer("copy", 1), job.include(Count.class), "id");
          }
        }""");
    build();
    for (String text : List.of("owl", "cat")) {
      words.put("notes", "k", text);
      words.publish(Mode.INCREMENTAL);
    }
    for (String copy : List.of("2", "3")) {
      parameters.put("copy", copy);
      redeploy();
      assertThat(store.head().report().get("reason").asText())
          .endsWith("'table copy%s')".formatted(copy));
    }

    Security.setProperty("modules.clock", "evening");
    parameters.put("copy", "4");
    redeploy();

    assertThat(words.words()).contains("catevening").doesNotContain("morning");
    assertThat(store.head().report().get("reason").asText())
        .contains("non-deterministic", "'count'");
  }

  private void handOver(String type, String made, String read) throws IOException {
    sources.put(
        "Count.java",
        """
        enum Kind { A, B, C, D }
        record Note(String id, String text) {}
        record Row%s
        public class Count implements JobModule<Rows<Row>> {
          static <V> TreeMap<String, V> noCase(V value) {
            TreeMap<String, V> map = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            map.put("key", value);
            return map;
          }
          static Set<Note> byId(Note note) {
            Set<Note> set = new TreeSet<>(Comparator.comparing(Note::id));
            set.add(note);
            return set;
          }
          public Rows<Row> define(Pipeline job) {
            return job.input(Input.of("notes", Note.class, "id")).map(Row.class, note -> %s);
          }
        }"""
            .formatted(type, made));
    sources.put(
        "Whole.java",
        """
        public class Whole implements Job {
          record Word(String word, long count) {}
          public void define(Pipeline job) {
            job.output("words", job.include(Count.class).map(Word.class, row -> new Word("" + (%s), 1)), "word");
          }
        }"""
            .formatted(read));
    build();
  }

  private void countBy(String setUp, String key) {
    sources.put("Count.java", COUNT.formatted(setUp, key));
  }

  private void build() throws IOException {
    deployer().deployTo(store);
    words.tick();
  }

  /** Deploys and builds the job, and returns what a dry run has said of its first module. */
  private BackfillReport.ModuleReport redeploy() throws IOException {
    Deployer deployer = deployer();
    BackfillReport plan = deployer.preview(store);
    deployer.deployTo(store);
    words.run();
    return plan.modules().get(0);
  }

  private Deployer deployer() throws IOException {
    List<Path> jars = List.of(JobJars.of(folder, "mine.jar", sources, List.of()));
    var declared = new Declarations(variables, properties, Set.of(), Set.of(), Set.of());
    return Deployer.following(
        store, "Whole", new JobSpec(jars, parameters, files, declared, zone, Optional.empty()));
  }
}
