package dev.deltaforge.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.operator.costly.Ask;
import dev.deltaforge.engine.plan.Plan;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which edits of a job make its costly map ask for all its answers again. */
class CostlyVersionsTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.costly.*;
      public class Mine implements Job {
        record Row(String id, String text) {}
        record Reply(String text) {}
        interface Style { String apply(String text); }
        static class Loud implements Style {
          public String apply(String text) { return text + "loud"; }
          String other() { return "uncalled"; }
        }
        static class Backwards implements Comparator<String> {
          public int compare(String a, String b) { return b.compareTo(a); }
        }
        enum Tone { DRY { String say() { return "dry"; } }; abstract String say(); }
        static class Prompts { static final List<String> ALL = List.of("initializer"); }
        static final List<String> STOP_WORDS = List.of("unread");
        private final String region = new String("field");
        static String helper(String text) { return text + "helper"; }
        static String clean(String text) { return text + "upstream"; }
        public void define(Pipeline job) {
          Rows<Row> rows = job.input(Input.of("rows", Row.class, "id"));
          Rows<Row> cleaned = rows.map(Row.class, row -> new Row(row.id(), clean(row.text())));
          String model = new String("captured");
          Style style = new Loud();
          Tone tone = Tone.DRY;
          var map = CostlyMap.of("ask", String.class, Reply.class, text -> {
            Supplier<String> inner = () -> "inner" + Mine.class.getResource("/prompt.txt");
            List<String> all = new ArrayList<>(Prompts.ALL);
            all.sort(new Backwards());
            return new Reply(helper(style.apply(text)) + model + region + inner.get() + all + tone.say() + "body");
          }).concurrency(3);
          job.output("out", cleaned.costlyMap(map, Row::text, Row.class,
              (row, reply) -> new Row(row.id(), reply.text() + "downstream")), "id");
        }
      }""";

  @TempDir static Path folder;
  private static String usual;

  @BeforeAll
  static void compile() throws IOException {
    usual = answersOf(SOURCE, "prompt");
  }

  @ParameterizedTest(name = "{0} becomes {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "body" | "changed"
          "helper" | "changed"
          "inner" | "changed"
          "captured" | "changed"
          "field" | "changed"
          "initializer" | "changed"
          "loud" | "changed"
          "dry" | "changed"
          b.compareTo(a) | a.compareTo(b)
          Reply(String text) {} | Reply(String text, long n) { Reply(String text) { this(text, 0); } }
          """)
  void aChangeToWhatTheFunctionRunsOrHoldsIsANewVersion(String from, String to) throws IOException {
    assertThat(answersOf(edited(from, to), "prompt")).isNotEqualTo(usual);
  }

  @Test
  void soIsAChangeToAResourceThatItNames() throws IOException {
    assertThat(answersOf(SOURCE, "another prompt")).isNotEqualTo(usual);
  }

  @ParameterizedTest(name = "{0} becomes {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "upstream" | "changed"
          "downstream" | "changed"
          "uncalled" | "changed"
          "unread" | "changed"
          concurrency(3) | concurrency(9).attempts(2)
          = rows.map | = rows.filter(row -> !row.id().isEmpty()).map
          """)
  void aChangeElsewhereKeepsTheAnswers(String from, String to) throws IOException {
    assertThat(answersOf(edited(from, to).replace(";\n", ";\n\n"), "prompt")).isEqualTo(usual);
  }

  @Test
  void aLabelStandsInForTheCode() throws IOException {
    String labelled = edited("concurrency(3)", "version(\"one\")");
    String first = answersOf(labelled, "prompt");

    assertThat(answersOf(labelled.replace("\"body\"", "\"changed\""), "other")).isEqualTo(first);
    assertThat(answersOf(labelled.replace("\"one\"", "\"two\""), "prompt")).isNotEqualTo(first);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String held = model;                                           | true  | false
          var held = List.of(java.net.URI.create(model));                | true  | false
          var held = new java.text.MessageFormat(model);                 | true  | true
          setting = model; Supplier<String> held = () -> setting;        | true  | true
          var held = java.net.http.HttpClient.newHttpClient();           | false | false
          var held = List.of(new java.util.concurrent.Semaphore(1));     | false | false
          """)
  void aParameterCountsIfTheFunctionMayHoldIt(String holder, boolean model, boolean unrelated)
      throws IOException {
    String source =
        """
        import dev.deltaforge.api.costly.*;
        public class Mine implements Job {
          record Row(String id, String text) {}
          static String setting;
          public void define(Pipeline job) {
            String model = job.parameters().string("model");
            String suffix = job.parameters().string("suffix");
            %s
            var map = CostlyMap.of("ask", String.class, String.class, text -> text + held);
            job.output("out", job.input(Input.of("rows", Row.class, "id")).costlyMap(
                map, Row::text, Row.class, (row, reply) -> new Row(row.id(), reply + suffix)), "id");
          }
        }"""
            .formatted(holder);
    Path jar =
        JobJars.build(folder, Files.createTempDirectory(folder, "j").resolve("a.jar"), source);
    String first = answersOf(jar, Map.of("model", "a", "suffix", "a"));

    assertThat(!first.equals(answersOf(jar, Map.of("model", "b", "suffix", "a")))).isEqualTo(model);
    assertThat(!first.equals(answersOf(jar, Map.of("model", "a", "suffix", "b"))))
        .isEqualTo(unrelated);
  }

  /** If this fails, an upgrade would make every store ask for all its answers again. */
  @Test
  void versionsAreThoseOfEarlierReleases() {
    record Vector(List<Double> values) {}
    var map = CostlyMap.of("ask", String.class, Vector.class, text -> new Vector(List.of()));

    assertThat(CostlyVersions.of(map.version("one"))).isEqualTo("0e034e22e2511a14");
  }

  private static String edited(String from, String to) {
    assertThat(SOURCE).containsOnlyOnce(from);
    return SOURCE.replace(from, to);
  }

  private static String answersOf(String source, String prompt) throws IOException {
    Path jar =
        JobJars.build(folder, Files.createTempDirectory(folder, "jar").resolve("a.jar"), source);
    try (FileSystem contents = FileSystems.newFileSystem(jar)) {
      Files.writeString(contents.getPath("prompt.txt"), prompt);
    }
    return answersOf(jar, Map.of());
  }

  private static String answersOf(Path jar, Map<String, String> parameters) {
    return Plan.of(new Candidate(Origin.of("Mine", List.of(jar), parameters)).graph())
        .stations()
        .stream()
        .map(Plan.Station::operator)
        .filter(Ask.class::isInstance)
        .map(ask -> ((Ask<?, ?>) ask).answers())
        .findAny()
        .orElseThrow();
  }
}
