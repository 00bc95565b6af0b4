package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch is judged by the jobs that will read it, and leaves no trace if they refuse it. */
class InputChecksTest {
  private static final String PLAIN = "public record Row(String id, int size) {}";
  private static final String WIDE = PLAIN.replace("int", "long");
  private static final String GOOD = "{'id':'a','size':1}";
  private static final String BAD = "{'id':'b','size':666}";

  @TempDir Path folder;
  private ChangingStore site;

  @BeforeEach
  void open() {
    site = new ChangingStore(folder);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void stagedFilesMustPassTheChecksOfAJobThatCameLater() {
    start();
    StagedBatch good = stage(GOOD, "{'id':'666','deleted':true}");
    StagedBatch bad = stage("{'id':'c','deleted':true}", GOOD, BAD);
    site.deploy(WIDE, "666");

    assertThatThrownBy(() -> site.ingest.accept(Submission.fresh(), List.of(good, bad)))
        .hasMessageContaining("it is forbidden");
    site.run();
    assertThatThrownBy(() -> site.ingest.accept(Submission.fresh(), List.of(bad)))
        .hasMessageContaining("it is forbidden");
    assertThat(site.ingest.accept(Submission.fresh(), List.of(good)).inputVersion()).isEqualTo(2);
  }

  @Test
  void anUploadMustPassTheChecksOfAJobThatCameWhileItWasSent() {
    start();
    InputStream deploying =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public void close() {
            site.deploy(PLAIN, "666");
          }
        };
    InputStream body =
        new SequenceInputStream(new ByteArrayInputStream(ChangingStore.bytesOf(BAD)), deploying);

    assertThatThrownBy(
            () -> site.ingest.submit(Submission.fresh(), "body", StreamCompression.UNSTATED, body))
        .hasMessageContaining("it is forbidden");
  }

  @Test
  void filesAreReadAgainForAJobThatCameMeanwhile() throws IOException {
    start();
    Path file = Files.write(folder.resolve("store/inbox/a"), ChangingStore.bytesOf(BAD));
    var old = Jobs.current(site.store);
    AtomicBoolean isFirst = new AtomicBoolean(true);

    try (Ingest ingest =
        Jobs.ingest(
            site.store,
            () -> {
              if (isFirst.getAndSet(false)) {
                site.deploy(PLAIN, "666");
                return old;
              }
              return Jobs.current(site.store);
            },
            1)) {
      assertThatThrownBy(() -> ingest.submit(Submission.fresh(), List.of(file)))
          .hasMessageContainingAll("line 1", "it is forbidden");
    }
  }

  @Test
  void aRetiredJobOfTheSameJarHasNoSay() throws IOException {
    Path banned = Files.writeString(folder.resolve("banned"), "b");
    String source =
        """
        public class Mine implements Job {
          public record Row(String id, int size) {}
          public void define(Pipeline job) {
            String banned;
            try {
              banned = java.nio.file.Files.readString(java.nio.file.Path.of(job.parameters().string("file")));
            } catch (java.io.IOException e) {
              throw new IllegalStateException(e);
            }
            var input = Input.of("rows", Row.class, "id")
                .checkingRecords(row -> Optional.of("banned").filter(x -> row.id().equals(banned)));
            job.output("copy", job.input(input), "id");
          }
        }""";
    List<Path> jars = List.of(JobJars.build(folder, folder.resolve("mine.jar"), source));
    var spec =
        new JobSpec(
            jars,
            Map.of(),
            Map.of("file", banned),
            Declarations.NONE,
            Optional.empty(),
            Optional.empty());
    var retired = new Deployer("Mine", spec).deployTo(site.store);
    site.submit(GOOD);
    site.run();
    Files.writeString(banned, "c");
    var live = new Deployer("Mine", spec).deployTo(site.store);
    site.run();

    assertThat(site.submit(BAD).inputVersion()).isEqualTo(2);
    assertThat(live.identity()).isNotEqualTo(retired.identity());
  }

  @Test
  void aBatchMustNameItsInputWhileAJobWithAnotherIsBuilt() throws IOException {
    start();
    String source =
        """
        public class Mine implements Job {
          public record Row(String id) {}
          public void define(Pipeline job) {
            job.output("copy", job.input(Input.of("others", Row.class, "id")), "id");
          }
        }""";
    Jobs.deploy(
        site.store, "Mine", List.of(JobJars.build(folder, folder.resolve("other.jar"), source)));

    assertThatThrownBy(() -> site.submit(GOOD)).hasMessageContaining("Say with --input");
    site.run();
    assertThat(site.submit(GOOD).inputVersion()).isEqualTo(2);
  }

  @Test
  void aRefusedBatchDoesNotBarTheWayBack() {
    start();
    site.deploy(WIDE, "666");
    site.run();
    assertThatThrownBy(() -> site.submit(BAD)).hasMessageContaining("it is forbidden");
    StagedBatch wide = stage("{'id':'c','size':3000000000}");

    site.deploy(PLAIN);

    assertThatThrownBy(() -> site.ingest.accept(Submission.fresh(), List.of(wide)))
        .hasMessageContaining("retired");
    site.run();
    site.submit(BAD);
    site.run();
    assertThat(site.table()).containsExactly(GOOD, BAD);
  }

  @Test
  void aRefusedFirstBatchLeavesTheSchemaOpen() throws IOException {
    site.deploy(PLAIN);
    String response = "HTTP/1.1 304 Not Modified\r\n\r\n";
    String warc =
        "WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://a/\r\nContent-Length: "
            + response.length()
            + "\r\n\r\n"
            + response
            + "\r\n\r\n";
    Path file = Files.writeString(folder.resolve("a.warc"), warc);
    Submission snapshot = Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
    assertThatThrownBy(() -> site.ingest.submit(snapshot, List.of(file)))
        .hasMessageContaining("304");

    site.deploy("public record Row(String id, int size, long required) {}");

    assertThat(site.submit("{'id':'a','size':1,'required':2}").inputVersion()).isEqualTo(1);
  }

  @Test
  void aJobThatIsNotLiveDropsNoPageOfAnArchive() throws IOException {
    deployCrawl("");
    site.submit("{'url':'https://a/','html':'first'}");
    site.run();
    deployCrawl(
        ".checkingKeys(key -> Optional.of(\"not https\").filter(x -> key.toString().contains(\"http:\")))");
    String response = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\npage";
    String warc =
        "WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://a/\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n";
    Path file =
        Files.writeString(folder.resolve("a.warc"), warc.formatted(response.length(), response));

    assertThatThrownBy(() -> site.ingest.submit(Submission.fresh(), List.of(file)))
        .hasMessageContainingAll("not https", "waiting deployment");

    assertThat(new Deployments(site.store).cancel(Long.MAX_VALUE)).isTrue();
    site.ingest.submit(Submission.fresh(), List.of(file));
    site.run();
    assertThat(site.table()).hasSize(2);
  }

  private void deployCrawl(String check) throws IOException {
    String source =
        """
        public class Mine implements Job {
          public record Page(String url, String html) {}
          public void define(Pipeline job) {
            job.output("copy", job.input(Input.of("rows", Page.class, "url")%s), "url");
          }
        }""";
    Path jar = folder.resolve("crawl" + check.length() + ".jar");
    Jobs.deploy(site.store, "Mine", List.of(JobJars.build(folder, jar, source.formatted(check))));
  }

  private void start() {
    site.deploy(PLAIN);
    site.submit(GOOD);
    site.run();
  }

  private StagedBatch stage(String... lines) {
    InputStream bytes = new ByteArrayInputStream(ChangingStore.bytesOf(lines));
    return site.ingest.stage("rows", "file", StreamCompression.UNSTATED, bytes);
  }
}
