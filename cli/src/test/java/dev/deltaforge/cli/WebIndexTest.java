package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.InternetDomainName;
import dev.deltaforge.examples.webindex.WebIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The built-in job, from a newcomer's first commands to the example's answers. */
class WebIndexTest {
  private static final Path EXAMPLE = Path.of("../examples/src/test/resources/webindex-example");
  private static final List<String> TABLES = List.of("inlinks", "pages", "domain_terms", "domains");

  @TempDir Path folder;

  @BeforeAll
  static void installJobs(@TempDir Path home) throws IOException {
    Jars.copy(home.resolve("lib/jobs"), WebIndex.class, Jsoup.class, InternetDomainName.class);
    System.setProperty("deltaforge.home", home.toString());
  }

  @AfterAll
  static void removeJobs() {
    System.clearProperty("deltaforge.home");
  }

  @Test
  void theExampleGivesItsAnswersByEitherPath() throws IOException {
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "webindex");
    json("submit", store, EXAMPLE.resolve("batch-000"));
    json("run", store);
    assertAnswers(store, "after-000");

    json("submit", store, EXAMPLE.resolve("batch-001"));
    for (String mode : List.of("incremental", "full")) {
      assertThat(json("run", store, "--mode", mode).get("mode").asText()).isEqualTo(mode);
      assertAnswers(store, "after-001");
    }

    assertThat(run("changes", store, "domains", "--from", 2, "--to", 3).lines()).isEmpty();
    assertThat(Cli.onTerminal("get", store, "domains").out()).contains("  top_links\n");
    run("export", store, "--out", folder.resolve("out"), "--table", "pages", "--version", 1)
        .failed(2, "is of version 3");
  }

  /** Repeats the run that docs/concepts/how-it-works.md follows, and finds its figures there. */
  @Test
  void howItWorksShowsRealRows() throws IOException {
    String page = Files.readString(Path.of("../docs/concepts/how-it-works.md"));
    String post =
        "{\"url\": \"https://blog.org/%s\", \"html\": \"<a href='https://shop.com/%<s'>%<s</a>\"}";
    String fruits = page.split("for fruit in |; do")[1];
    List<String> monday = Stream.of(fruits.split(" ")).map(post::formatted).toList();
    List<String> tuesday = List.of(page.split("echo '|' > tuesday")[1], monday.get(0));
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "webindex");
    json("submit", store, Files.write(folder.resolve("monday.jsonl"), monday));
    json("run", store);
    json("submit", store, Files.write(folder.resolve("tuesday.jsonl"), tuesday));

    List<String> counts = new ArrayList<>();
    for (JsonNode steps : json("run", store).findValues("steps")) {
      for (JsonNode step : steps) {
        counts.add(
            "| `%s` | %s | %s |"
                .formatted(step.get("name").asText(), step.get("rows_in"), step.get("rows_out")));
      }
    }
    assertThat(page.lines().filter(line -> line.matches("\\| `[a-z ]+` \\| \\d+ \\| \\d+ \\|")))
        .isNotEmpty()
        .isSubsetOf(counts);
    assertThat(page)
        .contains("changes store pages\n" + run("changes", store, "pages").out() + "```");
    List<JsonNode> changes = run("changes", store, "domains").lines();
    assertThat(changes).hasSize(4);
    for (JsonNode change : changes) {
      JsonNode row = change.get("row");
      if (row.get("domain").asText().equals("shop.com")) {
        String sign = change.get("op").asText();
        List<String> top = row.get("top_pages").findValuesAsText("url");
        assertThat(page)
            .contains(sign + "1  shop.com: " + top.toString().replace("https://shop.com/", ""))
            .contains(
                "| %s1 | %s | %s | `%s` |"
                    .formatted(sign, row.get("inlinks"), row.get("score"), top.get(9)));
        List<String> sources = row.get("top_links").findValuesAsText("source");
        assertThat(page)
            .contains(
                sign + "1  links from: " + sources.toString().replace("https://blog.org/", ""));
      }
    }
    assertThatADeletedLeaderStays(store, page);
  }

  private void assertThatADeletedLeaderStays(Path store, String page) throws IOException {
    for (String file : List.of("wednesday.jsonl", "thursday.jsonl")) {
      String echo =
          page.lines().filter(line -> line.endsWith("> " + file)).findFirst().orElseThrow();
      json("submit", store, Files.writeString(folder.resolve(file), echo.split("'")[1]));
      json("run", store);
    }
    List<JsonNode> changes = run("changes", store, "domains").lines();
    assertThat(changes).hasSize(2);
    for (JsonNode change : changes) {
      JsonNode row = change.get("row");
      assertThat(page)
          .contains(
              "| %s1 | %s | %s | `%s` |"
                  .formatted(
                      change.get("op").asText(),
                      row.get("crawled"),
                      row.get("score"),
                      row.at("/top_pages/0/url").asText()));
    }
  }

  @Test
  void aLongerListOfTopPagesParsesNoPageAgain() throws IOException {
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "webindex");
    json("submit", store, EXAMPLE.resolve("batch-000"));
    json("run", store);
    Path jobs = Path.of(System.getProperty("deltaforge.home"), "lib/jobs");
    Path original = jobs.resolve("WebIndex.jar");
    Path edited = Files.copy(original, folder.resolve("edited.jar"));
    Jars.editedTopPages(edited, "top(10, TopPage", "top(20, TopPage");
    List<Object> deploy =
        new ArrayList<>(List.of("deploy", store, "--pipeline=webindex", "--jar", edited));
    try (var installed = Files.list(jobs)) {
      installed.filter(jar -> !jar.equals(original)).forEach(jar -> deploy.add("--jar=" + jar));
    }
    List<Object> dryRun = new ArrayList<>(deploy);
    dryRun.add("--dry-run");
    assertThat(Cli.run(dryRun.toArray()).succeeded().out().replaceAll(" +", " "))
        .contains(
            "Extraction keep nothing that it uses has changed",
            "TopPages rebuild the class dev.deltaforge.examples.webindex.TopPages changed",
            "WebIndex rebuild it includes TopPages",
            "page scores Extraction replay",
            "term counts Extraction keep");
    json(deploy.toArray());

    assertThat(Cli.run("explain", store).out()).contains("3 of 13 steps are rebuilt");
    assertThat(json("explain", store).toString()).contains("ranked without being decoded");
    assertThat(json("run", store).get("reason").asText())
        .endsWith("3 of 13 steps are rebuilt ('top pages', 'domains', 'table domains')");
    assertThat(json("verify", store).get("ok").asBoolean()).isTrue();
  }

  @Test
  void aRunFollowsAnUpgradeAndAReaderDoesNot() throws IOException {
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "webindex");
    json("submit", store, EXAMPLE.resolve("batch-000"));
    json("run", store);
    Path upgraded = folder.resolve("upgraded");
    Jars.copy(
        upgraded.resolve("lib/jobs"),
        WebIndex.class,
        Jsoup.class,
        InternetDomainName.class,
        Test.class);

    String home = System.setProperty("deltaforge.home", upgraded.toString());
    try {
      json("verify", store);
      assertThat(json("run", store).get("reason").asText()).contains("Test.jar was added");
    } finally {
      System.setProperty("deltaforge.home", home);
    }
  }

  @Test
  void theDemoRefreshesIncrementallyAndItsNextStepsWork() {
    Cli.Result demo = run("demo", "--pages", 2_000, "--out", folder, "--json").succeeded();

    JsonNode outcome = demo.json();
    assertThat(outcome.at("/refresh/mode").asText()).isEqualTo("incremental");
    assertThat(outcome.get("verified").asBoolean()).isTrue();
    List<String> next = demo.err().lines().filter(line -> line.matches(" *deltaforge .*")).toList();
    assertThat(next).hasSize(5);
    for (String line : next.subList(0, 4)) {
      String command = line.replace("$STORE", folder + "/store").replace("| head", "");
      Object[] words = command.replaceFirst("deltaforge", "").strip().split(" ");
      assertThat(run(words).succeeded().out()).as(line).isNotEmpty();
    }
  }

  @Test
  void mistakesGetAHintAndChangeNothing() {
    Path store = folder.resolve("store");

    run("staus").failed(2, "Did you mean 'status'?");
    run().failed(2, "demo");
    run("status", store).failed(2, "no store", "init");
    run("init", store, "--pipeline", "webindx").failed(2, "Did you mean 'webindex'?");
    run("init", store, "--pipeline", "webindex", "--partition", 4).failed(2, "--partitions");
    assertThat(store).doesNotExist();

    json("init", store, "--pipeline", "webindex");
    run("init", store, "--pipeline", "wordcount").failed(2, "already", "deploy");
    run("submit", store, EXAMPLE.resolve("batch-000"), "--input", "crawls").failed(2, "'crawl'");
    run("submit", store, folder.resolve("absent")).failed(2, "absent");
    run("run", store, "--mode", "none").failed(2, "--mode");
    assertThat(run("completion").out()).contains("submit", "--snapshot");
  }

  @Test
  void theDemoDoesNotOverwriteACrawl() throws IOException {
    Path theirs = Files.createDirectory(folder.resolve("crawl")).resolve("part-99.jsonl");
    Files.writeString(theirs, "mine");

    run("demo", "--pages", 10, "--out", folder).failed(2, "would overwrite");

    assertThat(theirs).hasContent("mine");
  }

  private void assertAnswers(Path store, String answers) throws IOException {
    Path out = folder.resolve("out");
    json("export", store, "--out", out);
    for (String table : TABLES) {
      assertThat(Folders.rows(out.resolve(table)))
          .containsExactlyInAnyOrderElementsOf(
              Folders.rows(EXAMPLE.resolve(answers).resolve(table + ".jsonl")));
    }
  }
}
