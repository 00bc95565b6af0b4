package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.zset.BlockCache;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One process on a store of notes. Its jobs count the notes' words behind a prefix, so a table
 * shows which job made it. Each job fails on the word that is its own prefix.
 */
final class WordStore implements AutoCloseable {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        public record Note(String id, String text) {}
        public record Word(String word, long count) {}
        public void define(Pipeline job) {
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
          %s
          job.output("words", notes.groupBy(String.class, Mine::word)
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
        }
        static String word(Note note) {
          if (note.text().equals("%s")) throw new IllegalStateException("not that word");
          return "%<s-" + note.text();
        }
      }""";

  final Store store;
  final Deployments deployments;
  private final ThreadRunner runner;
  private final Engine engine;

  WordStore(Store store) {
    this.store = store;
    deployments = new Deployments(store);
    runner = new ThreadRunner(store.storage(), 1, BlockCache.NONE);
    engine = Lifecycle.engine(store, runner);
  }

  /**
   * Writes the jar of the job with this prefix, which also counts the words of the other inputs.
   */
  static Path jar(Path folder, String prefix, String... inputs) throws IOException {
    String more =
        Stream.of(inputs)
            .map("notes = notes.union(job.input(Input.of(\"%s\", Note.class, \"id\")));"::formatted)
            .collect(Collectors.joining());
    return JobJars.build(folder, folder.resolve(prefix + ".jar"), SOURCE.formatted(more, prefix));
  }

  /** Writes the jar of a job whose counting step has this name. */
  static Path jarWithStep(Path folder, String prefix, String step) throws IOException {
    String source = SOURCE.formatted("", prefix).replace("\"count\"", '"' + step + '"');
    return JobJars.build(folder, folder.resolve(prefix + ".jar"), source);
  }

  static String prefixOf(Version version) {
    return version.job().replaceAll(".* (\\w+)\\.jar=.*", "$1");
  }

  void deploy(Path jar) {
    Jobs.deploy(store, "Mine", List.of(jar));
  }

  /** Replaces the record of the newest deployment. */
  void editDeployment(Consumer<ObjectNode> edit) {
    ObjectNode record = WIRE.read(store.deployment().orElseThrow(), ObjectNode.class);
    edit.accept(record);
    store.deploy(WIRE.write(record));
  }

  /** Submits a note whose key is the number of its batch. */
  void submit(String input, String word) {
    put(input, String.valueOf(store.accepted() + 1), word);
  }

  void put(String input, String key, String word) {
    String line = "{\"id\":\"%s\",\"text\":\"%s\"}".formatted(key, word);
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(
          Submission.fresh().withInput(input),
          "batch.jsonl",
          StreamCompression.UNSTATED,
          new ByteArrayInputStream(line.getBytes(UTF_8)));
    }
  }

  /** Submits one more "fox", and publishes it as a server would. */
  RunReport tick() {
    return tick("fox");
  }

  RunReport tick(String word) {
    submit("notes", word);
    return publish(Mode.INCREMENTAL);
  }

  RunReport publish(Mode mode) {
    return engine.run(deployments.publisherOr(() -> Jobs.current(store)), mode, Progress.IGNORED);
  }

  /** Publishes as a server would, and does {@code meanwhile} once the run has begun. */
  RunReport publishAfter(Runnable meanwhile) {
    return Lifecycle.engine(store, new Interrupted(runner, meanwhile))
        .run(deployments.publisherOr(() -> Jobs.current(store)), Mode.AUTO, Progress.IGNORED);
  }

  /** Publishes, and shows the job as each workflow would send it to its workers. */
  void publishOn(Consumer<JobCode> spy) {
    Runner spying =
        new Runner() {
          @Override
          public Workflow open(JobCode job, int shards) {
            spy.accept(job);
            return runner.open(job, shards);
          }

          @Override
          public int shards(long inputBytes, int partitions) {
            return 1;
          }

          @Override
          public void close() {}
        };
    Lifecycle.engine(store, spying).run(deployments.publisher().orElseThrow(), Mode.AUTO);
  }

  /** Publishes with an engine that has no phases. */
  RunReport publishWithoutPhases(JobCode job) {
    return new Engine(store, runner, Phases.NONE).run(job, Mode.INCREMENTAL);
  }

  /** Publishes as the live job would have before an upgrade of Java. */
  void publishOnOlderJava() {
    JobCode live = deployments.publisher().orElseThrow();
    String identity = live.identity().replaceFirst(" java\\d+", " java11");
    publishWithoutPhases(
        new JobCode(
            identity, live.graph(), live.className(), live.jars(), PlanFingerprint.NONE, Map.of()));
  }

  void compact() {
    engine.prepare(deployments.publisher().orElseThrow());
  }

  void verify(long version) {
    JobCode maker = deployments.makerOf(store.version(version)).orElseThrow();
    assertThat(engine.verify(maker, version).ok()).isTrue();
  }

  /** Returns the damage that a verification of the newest version finds. */
  List<String> damage() {
    return engine.verify(deployments.publisher().orElseThrow(), store.head().number()).damage();
  }

  void verifyHead() {
    JobCode job = deployments.publisher().orElseThrow();
    assertThat(engine.verify(job, store.head().number()).ok()).isTrue();
  }

  /** Returns the newest version's table, as JSON. */
  String words() {
    try (TableReader tables = new TableReader(store)) {
      var query = new RowQuery("words", List.of(), OptionalLong.empty(), Optional.empty(), 99);
      return new String(tables.rows(query).json(), UTF_8);
    }
  }

  void tickAndClean() {
    assertThat(tick().mode()).isEqualTo(Mode.INCREMENTAL);
    store.clean(1);
  }

  /** Builds as a server would, and does each of {@code meanwhile} before another workflow. */
  Optional<RunReport> build(Runnable... meanwhile) {
    return deploymentRunner(meanwhile).buildInBackground(Progress.IGNORED);
  }

  /** Runs as the command line would. */
  RunReport run(Runnable... meanwhile) {
    return deploymentRunner(meanwhile).runOnce(Mode.AUTO, Progress.IGNORED);
  }

  /** Runs as the command line would, and asks {@code isAlive} whether another process builds. */
  RunReport runBeside(BooleanSupplier isAlive) {
    return new DeploymentRunner(store, engine, runner, runner, isAlive)
        .runOnce(Mode.AUTO, Progress.IGNORED);
  }

  /** Returns the states of the deployments, newest first. */
  List<String> states() {
    return deployments.list().stream().map(it -> it.state().toString()).toList();
  }

  /** Asserts that each kept version is the count of the foxes by the job that it names. */
  void checkKeptVersions() {
    try (TableReader tables = new TableReader(store)) {
      for (Version version : store.kept().history(100)) {
        String prefix = prefixOf(version);
        var query =
            new RowQuery(
                "words", List.of(), OptionalLong.of(version.number()), Optional.empty(), 9);
        assertThat(new String(tables.rows(query).json(), UTF_8))
            .contains(
                "[{\"word\":\"%s-fox\",\"count\":%d}]".formatted(prefix, version.inputVersion()));
        verify(version.number());
      }
    }
  }

  @Override
  public void close() {
    runner.close();
    store.close();
  }

  DeploymentRunner deploymentRunner(Runnable... meanwhile) {
    Runner interrupted = new Interrupted(runner, meanwhile);
    return new DeploymentRunner(store, engine, interrupted, interrupted, store::hasLivingBranch);
  }
}
