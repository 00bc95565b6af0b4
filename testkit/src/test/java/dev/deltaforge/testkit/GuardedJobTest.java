package dev.deltaforge.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test kit guards a job as a server does. */
public class GuardedJobTest {
  record Row(long id, String text) {}

  private abstract static class Labels implements Job {
    abstract String label(Path file) throws IOException;

    @Override
    public void define(Pipeline pipeline) {
      Path file = Path.of(pipeline.parameters().string("file", "pom.xml"));
      var rows = pipeline.input(Input.of("rows", Row.class, "id"));
      pipeline.output(
          "out",
          rows.map(
              Row.class,
              row -> {
                try {
                  return new Row(row.id(), label(file));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              }),
          "id");
    }
  }

  public static class Careless extends Labels {
    @Override
    String label(Path file) {
      try {
        return "" + file.toFile().length();
      } catch (SecurityException e) {
        return "default";
      }
    }
  }

  public static class Declaring extends Labels {
    @Override
    String label(Path file) throws IOException {
      try (var resource = Declaring.class.getResourceAsStream("GuardedJobTest.class")) {
        return String.join(
            " ",
            Files.readString(file),
            System.getenv("RATE"),
            System.getProperty("a.b"),
            ZoneId.systemDefault().getId(),
            Integer.toHexString(resource.read()));
      }
    }
  }

  public static class Settable extends Labels {
    private String label;

    void set(String label) {
      this.label = label;
    }

    @Override
    String label(Path file) {
      return label;
    }
  }

  public static class Scanning extends Labels {
    @Override
    String label(Path file) throws IOException {
      URL own = Scanning.class.getResource("GuardedJobTest.class");
      var connection = (JarURLConnection) URI.create(own.toString()).toURL().openConnection();
      return ""
          + connection.getJarFile().stream()
              .anyMatch(it -> it.getName().endsWith("$Scanning.class"));
    }
  }

  public static class Zoned extends Labels {
    @Override
    String label(Path file) {
      return ZoneId.systemDefault().getId();
    }
  }

  public static class Injectable extends Labels {
    private final Function<Path, String> service;

    public Injectable() {
      this(file -> "" + file.toFile().length());
    }

    Injectable(Function<Path, String> service) {
      this.service = service;
    }

    @Override
    String label(Path file) {
      return service.apply(file);
    }
  }

  public static class Counting extends Labels {
    private final AtomicInteger calls;

    public Counting() {
      this(new AtomicInteger());
    }

    Counting(AtomicInteger calls) {
      this.calls = calls;
    }

    @Override
    String label(Path file) {
      calls.incrementAndGet();
      return "" + file.toFile().exists();
    }
  }

  public static class Twins implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var rows = pipeline.input(Input.of("rows", Row.class, "id"));
      for (String table : List.of("first", "out")) {
        var ask = CostlyMap.of("ask", String.class, String.class, text -> table);
        if (pipeline.parameters().flag("labelled", true)) {
          ask = ask.version("1");
        }
        pipeline.output(
            table,
            rows.costlyMap(ask, Row::text, Row.class, (row, it) -> new Row(row.id(), it)),
            "id");
      }
    }
  }

  public static class Asking implements Job {
    @Override
    public void define(Pipeline pipeline) {
      var ask =
          CostlyMap.of("ask", String.class, String.class, name -> System.getenv(name)).version("1");
      var rows = pipeline.input(Input.of("rows", Row.class, "id"));
      pipeline.output(
          "out",
          rows.costlyMap(ask, Row::text, Row.class, (row, it) -> new Row(row.id(), it)),
          "id");
    }
  }

  @Test
  void anUndeclaredReadFailsBothKindsOfTest() {
    String file = new File("pom.xml").getAbsolutePath();
    assertThatThrownBy(() -> labelOf(new Careless(), JobSetup.NONE))
        .hasMessageContaining("--file NAME=" + file);
    assertThatThrownBy(JobCheck.of(new Careless()).trials(1)::run)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("--file NAME=" + file);
  }

  @Test
  void aJobGetsWhatTheTestDeclares(@TempDir Path folder) throws IOException {
    JobSetup setup =
        JobSetup.NONE
            .file("file", Files.writeString(folder.resolve("a"), "text"))
            .env("RATE", "3")
            .property("a.b", "c")
            .timeZone(ZoneId.of("Asia/Tokyo"));

    assertThat(labelOf(new Declaring(), setup)).isEqualTo("text 3 c Asia/Tokyo ca");
    JobCheck.of(new Declaring(), setup)
        .generating(Row.class, random -> new Row(random.nextInt(9), ""))
        .trials(1)
        .run();
  }

  @Test
  void aCostlyMapGetsOnlyNamedSecrets() {
    assertThat(labelOf(new Asking(), JobSetup.NONE.secret("PATH")))
        .isEqualTo(System.getenv("PATH"));
    assertThatThrownBy(() -> labelOf(new Asking(), JobSetup.NONE))
        .hasMessageContaining("--secret PATH");
  }

  @Test
  void anObjectKeepsWhatTheTestHasSet() {
    Settable job = new Settable();
    job.set("fake");

    assertThat(labelOf(job, JobSetup.NONE.unguarded())).isEqualTo("fake");
  }

  @Test
  void aFolderOfClassesIsAJarAsInADeployment() {
    assertThat(labelOf(new Scanning(), JobSetup.NONE)).isEqualTo("true");
  }

  @Test
  void theVariableTzSetsTheZone() {
    assertThat(labelOf(new Zoned(), JobSetup.NONE.env("TZ", "Asia/Kathmandu")))
        .isEqualTo("Asia/Kathmandu");
  }

  @Test
  void costlyMapsNeedLabelsOfTheirOwn() {
    for (Job job : List.<Job>of(new Twins(), new Twins()::define)) {
      assertThatThrownBy(() -> labelOf(job, JobSetup.NONE))
          .hasMessageContaining("the other's answers");
      assertThatThrownBy(() -> labelOf(job, JobSetup.of(Map.of("labelled", "false"))))
          .hasMessageContaining("no version label");
    }
  }

  @Test
  void fakesReachAJobThatIsUnguardedOnRequest() {
    assertThatThrownBy(() -> labelOf(new Injectable(), JobSetup.NONE))
        .hasMessageContaining("--file NAME=");
    assertThat(labelOf(new Injectable(file -> "fake"), JobSetup.NONE.unguarded()))
        .isEqualTo("fake");
    AtomicInteger calls = new AtomicInteger();
    assertThat(labelOf(new Counting(calls), JobSetup.NONE.unguarded())).isEqualTo("true");
    assertThat(calls).hasPositiveValue();
  }

  @Test
  void aJobThatMayHoldAFakeNeverLosesTheGuardSilently() {
    for (Job job : List.of(new Counting(), new Injectable(file -> "fake"))) {
      assertThatThrownBy(() -> labelOf(job, JobSetup.NONE)).hasMessageContaining("unguarded()");
    }
  }

  private static String labelOf(Job job, JobSetup setup) {
    try (JobDriver driver = JobDriver.of(job, setup)) {
      driver.submit("rows", List.of(Change.upsert(new Row(1, "PATH"))));
      driver.run();
      driver.checkAgainstRerun();
      return driver.rows("out", Row.class).get(0).text();
    }
  }
}
