package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.BlockCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which saved answers a costly map gets, with a label and without, and when a deployment is
 * refused.
 */
class CostlyVersionsTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.costly.*;
      import java.nio.file.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, String answer) {}
        enum Model { USUAL("enum field"); final String id; Model(String id) { this.id = id; } }
        enum Kind { NEWS { String prompt() { return "enum body"; } }; abstract String prompt(); }
        record Question(Kind kind, String text) { public String toString() { return "to string"; } }
        static String helper(String text) { return text + "helper"; }
        static String clean(String text) { return text + "upstream"; }
        public void define(Pipeline job) {
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
          String log = job.parameters().string("log");
          Model model = Model.USUAL;
          UnaryOperator<String> last = text -> text + "last";
          var map = CostlyMap.of("ask", Question.class, String.class, question -> {
            new java.net.URL(log).openStream().close();
            return last.apply(helper(model.id) + question.kind().prompt() + question + "body" + UUID.randomUUID());
          }).concurrency(3)LABEL;
          job.output("words", notes.costlyMap(map, note -> new Question(Kind.NEWS, clean(note.text())),
              Word.class, (note, answer) -> new Word(note.text(), answer + "downstream")), "word");
        }
      }""";

  /** Six maps of one name, of which the first is used twice. */
  private static final String LOOP =
      """
      import dev.deltaforge.api.costly.*;
      import java.nio.file.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        public void define(Pipeline job) {
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
          String log = job.parameters().string("log");
          List<Rows<Note>> parts = new ArrayList<>();
          for (String language : "a b c d e f".split(" ")) {
            var map = CostlyMap.of("ask", String.class, String.class, text -> {
              new java.net.URL(log).openStream().close();
              return language;
            })LABEL;
            for (String id : language.equals("a") ? List.of("a", "again") : List.of(language)) {
              parts.add(notes.costlyMap(map, Note::text, Note.class, (note, answer) -> new Note(id, answer)));
            }
          }
          job.output("words", parts.stream().reduce(Rows::union).get(), "id");
        }
      }""";

  @TempDir Path folder;
  private WordStore words;
  private Store store;
  private HttpServer service;
  private final AtomicInteger calls = new AtomicInteger();

  @BeforeEach
  void open() throws IOException {
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    words = new WordStore(store);
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        call -> {
          calls.incrementAndGet();
          call.sendResponseHeaders(200, -1);
          call.close();
        });
    service.start();
  }

  @AfterEach
  void close() {
    words.close();
    service.stop(0);
  }

  @Test
  void aMapWithoutALabelIsRefused() throws IOException {
    Path jar = jar(SOURCE.replace("LABEL", ""));

    assertThatThrownBy(() -> new Deployer("Mine", JobSpec.of(List.of(jar), parameters())))
        .hasMessageContaining("'ask' has no version label");
  }

  @Test
  void soAreTwoFunctionsThatWouldShareTheirAnswers() {
    assertThatThrownBy(() -> labelled(LOOP, "one")).hasMessageContaining("the other's answers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "helper", "enum field", "enum body", "to string", "last"})
  void anEditOfTheFunctionUnderTheSameLabelNeedsTheOperatorsWord(String text) throws IOException {
    build(labelled(SOURCE, "one"));
    Deployer edited = labelled(edit(SOURCE, text), "one");

    assertRefused(edited);
    assertThat(words.states()).containsExactly("live");
    assertThatThrownBy(() -> edited.keepingAnswersOf(List.of("asks")))
        .hasMessageContaining("no costly map");

    edited.keepingAnswersOf(List.of("ask")).deployTo(store);
    words.run();
    assertThat(takeCalls()).isZero();
    labelled(edit(edit(SOURCE, text), "downstream"), "one").deployTo(store);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theAnswersOfAFailedDeploymentGoOnlyToTheSameFunction(boolean corrected) throws IOException {
    build(labelled(SOURCE, "one"));
    labelled(SOURCE.replace("\"downstream\"", "Long.parseLong(answer)"), "two").deployTo(store);
    assertThatThrownBy(words::run).hasMessageContaining("NumberFormatException");
    assertThat(takeCalls()).isEqualTo(1);

    labelled(corrected ? edit(SOURCE, "body") : SOURCE, "two").deployTo(store);
    words.run();

    assertThat(takeCalls()).isEqualTo(corrected ? 1 : 0);
    assertThat(words.words()).contains(corrected ? "edited" : "to stringbody");
  }

  @Test
  void theLiveJobLeavesTheAnswersOfAFailedDeploymentToTheNext() throws IOException {
    build(labelled(SOURCE, "one"));
    String asksOthers = edit(SOURCE, "upstream");
    labelled(asksOthers.replace("\"downstream\"", "Long.parseLong(answer)"), "one").deployTo(store);
    assertThatThrownBy(words::run).hasMessageContaining("NumberFormatException");
    assertThat(takeCalls()).isEqualTo(1);
    for (int version = 0; version < 5; version++) {
      words.tick();
      store.clean(1);
    }
    int askedMeanwhile = takeCalls();

    labelled(asksOthers, "one").deployTo(store);
    words.run();

    assertThat(takeCalls()).isEqualTo(askedMeanwhile);
  }

  @Test
  void anEditOfAClosedObjectThatTheFunctionCapturesIsRefused() throws IOException {
    String source =
        SOURCE
            .replace("Model model", "var request = new StringBuffer(\"model\"); Model model")
            .replace("\"body\"", "request");
    build(labelled(source, "one"));

    assertRefused(labelled(edit(source, "model"), "one"));
  }

  @Test
  void soIsAnEditWhileTheLiveJobHasYetToGetItsFirstAnswer() throws IOException {
    String source =
        SOURCE.replace("notes.costlyMap", "notes.filter(it -> it.text().isEmpty()).costlyMap");
    labelled(source, "one").deployTo(store);
    words.tick();

    assertRefused(labelled(edit(source, "body"), "one"));
  }

  @Test
  void soIsSuchAnEditIfTheLiveJobCannotBeLoaded() throws IOException {
    String source =
        SOURCE.replace("notes.costlyMap", "notes.filter(it -> it.text().isEmpty()).costlyMap");
    labelled(source, "one").deployTo(store);
    words.tick();
    String stored = Deployment.of(store).orElseThrow().jars().get(0);
    Files.delete(folder.resolve("store").resolve(stored));
    words.editDeployment(record -> record.put("deployedAtMillis", 0));
    assertThat(Jobs.live(store)).isEmpty();
    assertThat(AnswerSets.in(store.state(store.head().number()))).isEmpty();

    assertRefused(labelled(edit(source, "body"), "one"));
    labelled(edit(source, "downstream"), "one").deployTo(store);
  }

  @Test
  void aPromptIsTheOneThatWasDeployedAndAnotherNeedsTheOperatorsWord() throws IOException {
    Path file = Files.writeString(folder.resolve("prompt"), "OLD");
    build(withPrompt(file));
    Files.writeString(file, "NEW");
    words.editDeployment(record -> record.put("deployedAtMillis", 0));
    words.tick("owl");
    assertThat(words.words()).contains("owl", "OLD").doesNotContain("NEW");

    assertRefused(withPrompt(file));
    withPrompt(file).keepingAnswersOf(List.of("ask")).deployTo(store);
    Files.writeString(file, "LATE");
    words.editDeployment(record -> record.put("deployedAtMillis", 1));
    words.run();
    words.tick("elk");

    assertThat(words.words()).contains("NEW").doesNotContain("LATE");
  }

  @Test
  void aJobOfAnEarlierReleaseIsComparedByItsOwnCode() throws IOException {
    build(labelled(SOURCE, "one"));
    words.editDeployment(record -> record.remove("binding"));

    assertRefused(labelled(edit(SOURCE, "body"), "one"));
    labelled(edit(SOURCE, "downstream"), "one").deployTo(store);
    words.run();
    assertThat(takeCalls()).isZero();
  }

  @Test
  void aReturnToAnEarlierLabelNeedsThatLabelsFunction() throws IOException {
    build(labelled(SOURCE, "one"));
    labelled(edit(SOURCE, "body"), "two").deployTo(store);
    words.run();

    assertRefused(labelled(edit(SOURCE, "body"), "one"));
    labelled(SOURCE, "one").deployTo(store);
  }

  @Test
  void theOperatorsWordEndsWithACancelledDeployment() throws IOException {
    build(labelled(SOURCE, "one"));
    labelled(edit(SOURCE, "body"), "one").keepingAnswersOf(List.of("ask")).deployTo(store);
    assertThat(new Deployments(store).cancel(Long.MAX_VALUE)).isTrue();

    assertRefused(labelled(edit(SOURCE, "body"), "one"));
    labelled(edit(SOURCE, "downstream"), "one").deployTo(store);
  }

  /** As when the first run ends while {@code deploy} copies a large model. */
  @ParameterizedTest
  @ValueSource(strings = {"body", "downstream"})
  void answersThatCameAfterDeployHadLookedAreCheckedByTheBuild(String edited) throws IOException {
    labelled(SOURCE, "one").deployTo(store);
    Path jar = jar(edit(SOURCE, edited).replace("LABEL", ".version(\"one\")"));
    var next = new CandidateJob(JobOrigin.of("Mine", JobSpec.of(List.of(jar), parameters())));
    Jobs.deploy(
        store,
        next,
        OptionalLong.empty(),
        head -> {
          assertThat(head.number()).isZero();
          words.tick();
        });
    words.submit("notes", "owl");

    if (edited.equals("body")) {
      assertThatThrownBy(words::run).hasMessageContaining("--keep-answers 'ask'");
      assertThat(words.states()).containsExactly("failed", "live");
      assertThat(words.words()).contains("owl").doesNotContain("edited");
      labelled(edit(SOURCE, edited), "one").keepingAnswersOf(List.of("ask")).deployTo(store);
    }

    words.run();
    assertThat(words.states()).startsWith("live");
    assertThat(takeCalls()).isEqualTo(2);
  }

  @Test
  void aClientThatCannotBeMadeIsReportedWithItsCause() throws IOException {
    String client = "static class Client { static int port = Integer.parseInt(\"eighty\"); }";
    labelled(
            SOURCE.replace("enum Kind", client + " enum Kind").replace("\"body\"", "Client.port"),
            "one")
        .deployTo(store);

    assertThatThrownBy(words::tick).hasMessageContaining("eighty");
  }

  @Test
  void aFunctionSharesNoStaticFieldWithAStep() throws IOException {
    build(
        labelled(
            SOURCE
                .replace(
                    "static String helper", "static String left = \"apart\"; static String helper")
                .replace("\"body\"", "(left = \"called\")")
                .replace("\"downstream\"", "left"),
            "one"));

    assertThat(words.words()).contains("called", "apart");
  }

  @Test
  void aFunctionThatCapturesAnotherValueAtEachLoadCanStillBeDeployed() throws IOException {
    String source =
        SOURCE
            .replace("Model model", "long start = System.nanoTime(); Model model")
            .replace("\"body\"", "start");
    build(labelled(source, "one"));
    labelled(edit(source, "downstream"), "one").keepingAnswersOf(List.of("ask")).deployTo(store);

    words.run();

    assertThat(words.states()).startsWith("live");
  }

  private Deployer withPrompt(Path file) throws IOException {
    String source =
        SOURCE
            .replace("Model model", "Path prompt = job.file(\"prompt\"); Model model")
            .replace("\"body\"", "Files.readString(prompt)")
            .replace("LABEL", ".version(\"one\")");
    return new Deployer(
        "Mine",
        new JobSpec(
            List.of(jar(source)),
            parameters(),
            Map.of("prompt", file),
            Declarations.NONE,
            Optional.empty(),
            Optional.empty()));
  }

  private void assertRefused(Deployer job) {
    assertThatThrownBy(() -> job.preview(store)).hasMessageContaining("--keep-answers 'ask'");
    assertThatThrownBy(() -> job.deployTo(store)).hasMessageContaining("--keep-answers 'ask'");
  }

  @Test
  void soIsAnEditOfAFunctionThatTheJdkHasComposed() throws IOException {
    String composed =
        SOURCE.replace(
            "UnaryOperator<String> last = text -> text + \"last\"",
            "var last = Function.<String>identity().andThen(text -> text + \"last\")");
    build(labelled(composed, "one"));

    assertRefused(labelled(edit(composed, "last"), "one"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new java.text.SimpleDateFormat(\"'pattern'\")",
        "new StringBuffer(\"'pattern'\")"
      })
  void soIsAnEditOfAClosedObjectInAStaticFieldButNoEditElsewhere(String object) throws IOException {
    String source =
        SOURCE.replace(
            "static String helper(String text) { return text",
            "static final Object HELD = %s; static String helper(String text) { return text + HELD.hashCode()"
                .formatted(object));
    build(labelled(source, "one"));

    assertRefused(labelled(source.replace("'pattern'", "'other'"), "one"));
    labelled(edit(source, "downstream"), "one").deployTo(store);
  }

  @Test
  void anEditElsewhereOrUnderANewLabelIsNot() throws IOException {
    build(labelled(SOURCE, "one"));
    String around = edit(edit(SOURCE, "upstream"), "downstream").replace("(3)", "(9)");

    labelled(around, "one").deployTo(store);
    labelled(edit(SOURCE, "body"), "two").deployTo(store);
    words.run();
    assertThat(takeCalls()).isEqualTo(1);
  }

  @Test
  void aJobWithoutALabelStopsAndOnlyItsFirstLabelAdoptsItsAnswers() throws IOException {
    String answers = storeAsEarlierReleases(SOURCE);
    assertThatThrownBy(words::run).hasMessageContaining("--keep-answers 'ask'");
    assertRefused(labelled(SOURCE, "one"));

    labelled(SOURCE, "one").keepingAnswersOf(List.of("ask")).deployTo(store);
    assertThat(words.run().reason()).contains("the job changed");
    assertThat(takeCalls()).isZero();

    labelled(SOURCE, "two").deployTo(store);
    words.run();
    assertThat(takeCalls()).isEqualTo(1);

    JobCode back = labelled(edit(SOURCE, "downstream"), "one").deployTo(store);
    words.run();
    assertThat(takeCalls()).isZero();
    assertThat(Plan.of(JobName.of(back).load(store.storage())).planNodes())
        .as("an executor's plan")
        .anyMatch(it -> it.operator().sets().contains(answers));
  }

  @Test
  void mapsThatShareANameAdoptNothingFromAJobThatCannotBeLoaded() throws IOException {
    storeAsEarlierReleases(LOOP);
    String label = "one \" + language + \"";

    assertThatThrownBy(() -> labelled(LOOP, label).keepingAnswersOf(List.of("ask")).deployTo(store))
        .hasMessageContainingAll("Several maps", "another name");

    labelled(edit(LOOP, "ask"), label).deployTo(store);
    words.run();
    assertThat(takeCalls()).isEqualTo(6);
  }

  /** If this fails, an upgrade would make every store ask for all its answers again. */
  @Test
  void versionsAreThoseOfEarlierReleases() {
    record Vector(List<Double> values) {}
    var map = CostlyMap.of("ask", String.class, Vector.class, text -> new Vector(List.of()));

    assertThat(CostlyVersions.of(map.version("one"))).isEqualTo("0e034e22e2511a14");
  }

  /** Returns the set of the answers. The deployment records neither it nor a delete marker. */
  private String storeAsEarlierReleases(String source) throws IOException {
    CandidateJob job =
        new CandidateJob(
            JobOrigin.of(
                "Mine", JobSpec.of(List.of(jar(source.replace("LABEL", ""))), parameters())));
    labelled(SOURCE, "any").deployTo(store);
    words.put("notes", "1", "fox");
    // This passes over the deployer's own check, and so stores the job before it fails to load it.
    assertThatThrownBy(() -> Jobs.deploy(store, job, OptionalLong.empty(), head -> {}))
        .hasMessageContaining("no version label");
    try (var runner = new ThreadRunner(store.storage(), 1, BlockCache.NONE)) {
      Lifecycle.engine(store, runner).run(job.asJob(), Mode.FULL);
    }
    assertThat(takeCalls()).isPositive();
    words.editDeployment(
        record -> record.put("deployedAtMillis", 0).remove(List.of("binding", "deleteMarkers")));
    return AnswerSets.in(store.state(store.head().number())).get(0);
  }

  private void build(Deployer job) throws IOException {
    job.deployTo(store);
    words.tick();
    assertThat(takeCalls()).isEqualTo(1);
  }

  private Deployer labelled(String source, String label) throws IOException {
    Path jar = jar(source.replace("LABEL", ".version(\"" + label + "\")"));
    return new Deployer("Mine", JobSpec.of(List.of(jar), parameters()));
  }

  private static String edit(String source, String text) {
    assertThat(source).containsOnlyOnce('"' + text + '"');
    return source.replace('"' + text + '"', "\"edited\"");
  }

  private Path jar(String source) throws IOException {
    return JobJars.build(folder, Files.createTempDirectory(folder, "jar").resolve("a.jar"), source);
  }

  private Map<String, String> parameters() {
    return Map.of("log", "http://127.0.0.1:" + service.getAddress().getPort());
  }

  private int takeCalls() {
    return calls.getAndSet(0);
  }
}
