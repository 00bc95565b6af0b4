package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random changes of schema between random batches. Each version must show, of each record's
 * last line, the fields that were kept when it was accepted and that the version's job declares.
 * {@code -Dseeds=N} runs more histories.
 */
class RandomSchemasTest {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final int STEPS = 50;

  private record Sent(Submission submission, List<String> lines) {}

  @TempDir Path folder;
  private Random random;
  private RandomSchemas schemas;
  private ChangingStore site;

  /**
   * The schemas of the job that made the newest version, and of those deployed since that are not
   * retired.
   */
  private final List<Shape> jobs = new ArrayList<>();

  /** If no batch has followed a deployment that is not live, the next one retires its schema. */
  private boolean newestIsUnwritten;

  private JobCode live;
  private Map<String, JsonNode> records = new TreeMap<>();
  private final Map<Long, Map<String, JsonNode>> published = new TreeMap<>();
  private final List<Sent> sent = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? 6 : 2));
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionHasWhatWasKeptOfTheLastLines(long seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    schemas = new RandomSchemas(random);
    site = new ChangingStore(folder);
    deploy(schemas.first());
    submit(Submission.Kind.CHANGES);
    runNewestJob();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> deploy(schemas.change((Shape.Struct) newest(), ""));
        case 3, 4, 5 -> runNewestJob();
        case 6, 7 -> runLiveJob();
        case 8 -> submit(Submission.Kind.CONFIRMED_SNAPSHOT);
        case 9 -> repeatABatch();
        case 10 -> rollBack();
        case 11 -> site = random.nextInt(3) == 0 ? site.moveToBackup() : site;
        default -> submit(Submission.Kind.CHANGES);
      }
    }
    runNewestJob();
    assertThat(site.verify(live)).isTrue();
    assertThat(parse(site.keptInput())).isEqualTo(expected());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aJobThatIsBuiltBesideTheOldOneSeesTheFieldsOfTheBatchesInBetween(long seed) {
    random = new Random(~seed * 0x9E3779B97F4A7C15L);
    schemas = new RandomSchemas(random);
    site = new ChangingStore(folder);
    deploy(schemas.first());
    submit(Submission.Kind.CHANGES);
    runNewestJob();
    for (int round = 0; round < 4; round++) {
      deploy(schemas.change((Shape.Struct) newest(), ""));
      tickWithTheLiveJob();
      RunReport cutover = site.build(this::tickWithTheLiveJob);
      published.put(cutover.version(), new TreeMap<>(records));
      live = Jobs.current(site.store);
      jobs.subList(0, jobs.size() - 1).clear();
      assertThat(site.store.head().job()).isEqualTo(live.identity());
      assertThat(parse(site.table())).isEqualTo(expected());
      tickWithTheLiveJob();
    }
    assertThat(site.verify(live)).isTrue();
  }

  private void tickWithTheLiveJob() {
    for (int ticks = 1 + random.nextInt(3); ticks > 0; ticks--) {
      switch (random.nextInt(6)) {
        case 0 -> submit(Submission.Kind.CONFIRMED_SNAPSHOT);
        case 1 -> rollBack();
        default -> submit(Submission.Kind.CHANGES);
      }
      runLiveJob();
    }
  }

  private void deploy(Shape.Struct schema) {
    site.deploy(RandomSchemas.declare(schema));
    if (newestIsUnwritten && jobs.size() > 1) {
      jobs.remove(jobs.size() - 1);
    }
    jobs.add(schema);
    newestIsUnwritten = true;
  }

  private void submit(Submission.Kind kind) {
    if (kind != Submission.Kind.CHANGES) {
      records.clear();
    }
    List<String> lines = new ArrayList<>();
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      String id = "k" + random.nextInt(16);
      ObjectNode line = (ObjectNode) schemas.value(jobs, "");
      if (kind == Submission.Kind.CHANGES && random.nextInt(6) == 0) {
        line.put("deleted", true);
        records.remove(id);
      } else {
        records.put(id, RandomSchemas.project(line, jobs));
      }
      lines.add(line.put("id", id).toString());
    }
    Sent batch = new Sent(Submission.fresh().withKind(kind), lines);
    assertThat(send(batch).duplicate()).isFalse();
    sent.add(batch);
    newestIsUnwritten = false;
  }

  private void repeatABatch() {
    assertThat(send(sent.get(random.nextInt(sent.size()))).duplicate()).isTrue();
  }

  private Submitted send(Sent batch) {
    return site.submit(batch.submission(), batch.lines().toArray(String[]::new));
  }

  private void rollBack() {
    long version = List.copyOf(published.keySet()).get(random.nextInt(published.size()));
    site.store.rollBack(Submission.fresh().id(), version, true);
    records = new TreeMap<>(published.get(version));
  }

  private void runNewestJob() {
    live = Jobs.current(site.store);
    jobs.subList(0, jobs.size() - 1).clear();
    runLiveJob();
  }

  /** After a deployment this is the old job, which goes on while the new one builds or fails. */
  private void runLiveJob() {
    RunReport report = site.run(live, random.nextInt(5) == 0 ? Mode.FULL : Mode.INCREMENTAL);
    published.put(report.version(), new TreeMap<>(records));
    assertThat(parse(site.table())).isEqualTo(expected());
  }

  private Shape newest() {
    return jobs.get(jobs.size() - 1);
  }

  private Map<String, JsonNode> expected() {
    Map<String, JsonNode> rows = new TreeMap<>();
    records.forEach(
        (id, record) -> rows.put(id, RandomSchemas.project(record, jobs.subList(0, 1))));
    return rows;
  }

  private Map<String, JsonNode> parse(List<String> lines) {
    Map<String, JsonNode> rows = new TreeMap<>();
    for (String line : lines) {
      try {
        JsonNode row = JSON.readTree(line.replace('\'', '"'));
        JsonNode twin =
            rows.put(row.get("id").asText(), RandomSchemas.project(row, jobs.subList(0, 1)));
        assertThat(twin).isNull();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return rows;
  }
}
