package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.server.http.AccessRole;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConsoleIT extends ServerCase {
  private static final String INJECTION = "<img/src=x/onerror=alert(1)><script>alert(2)</script>";

  @Test
  void overviewFollowsAStoreFromEmptyThroughARunToAFailure() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#runs", "Nothing has run yet");
      submit(client, "1", "a b b");
      awaitText(browser, "#tiles", "1 batch");

      var release = new CompletableFuture<Void>();
      rig.onMap = text -> release.join();
      new Thread(() -> client.run("auto")).start();
      awaitText(browser, ".step.live", "documents");
      browser.click("#engine-steps");
      awaitText(browser, ".stage.live", "map documents");
      release.complete(null);

      awaitText(browser, "#runs", "first version");
      awaitText(browser, "#graph", "count words\n2 → 2");
      assertThat(browser.texts("#graph path")).isNotEmpty();
      assertThat(browser.texts("#members li").get(0)).contains(server.url(), "leader");

      rig.onMap =
          text -> {
            throw new IllegalStateException(INJECTION);
          };
      submit(client, "2", "c");
      assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
      awaitText(browser, "#problem", INJECTION);
      awaitText(browser, "#problem", "step 'map documents', at key 2");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void overviewShowsARunAndAVerificationAtOnceWithTheirMachines() throws Exception {
    var slow = new Machines.Slow("worker7", 12, 11, 40, new Machines.Straggler("map", 9, 2));
    var excluded = new Machines.Excluded("worker9", INJECTION, true);
    rig.machines = new Machines(List.of(slow), List.of(excluded), 31);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    client.run("auto");
    submit(client, "2", "b");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#run-machines tr", "worker7\tslow\t11 of 12 attempts");

      var verified = rig.holdMapsOf(new Thread(() -> client.verify(1, Progress.IGNORED))::start);
      var ran = rig.holdMapsOf(new Thread(() -> client.run("incremental"))::start);
      awaitText(browser, "#progress .card:first-child", "Making version 2");
      awaitText(browser, "#progress .card:last-child", "Verifying version 1");
      awaitText(browser, "#progress .card:first-child", "0 of 1 tasks done");
      awaitText(browser, "#progress .card:first-child", "map documents");
      awaitText(browser, "#progress tr", "worker9\texcluded\t" + INJECTION);
      awaitText(browser, "#progress tr", "and 30 more");

      ran.complete(null);
      awaitText(browser, "#state", "Verifying");
      verified.complete(null);
      awaitText(browser, "#state", "Healthy");
      assertThat(browser.texts("#progress .card")).isEmpty();
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aHoldIsShownWithItsRowsAndCanBeApproved() throws Exception {
    rig.moreSteps = pipeline -> pipeline.expect("words").isEmpty();
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", INJECTION);
    assertRefused(ErrorCode.CHECK_FAILED, () -> client.run("auto"));
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#state", "Held by a check");
      awaitText(browser, "#holds", INJECTION);
      browser.click("#holds button");
      awaitText(browser, "#holds", "Approved");
      client.run("auto");
      awaitText(browser, "#state", "Healthy");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aRunOfMillisecondsIsNotSaidToHaveSavedNothing() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    client.run("full");
    submit(client, "2", "b");
    client.run("incremental");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#runs", "too short to tell");
    }
  }

  @Test
  void showsHowFarASinkLagsAndWhyItFails() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    var target = new MemorySink.Target();
    target.onWrite =
        () -> {
          throw new IllegalStateException(INJECTION);
        };
    client.addConnector(ConnectorSpec.sink("search", target.url), null);
    submit(client, "a", "red");
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#consumer-list td", INJECTION);
      awaitText(browser, "#consumer-list td", "1 version");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void overviewListsQuarantinedRecordsUntilTheyAreReleased() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, INJECTION, "a");
    client.quarantine(
        new QuarantineRequest(
            "q", Optional.of("documents"), List.of(INJECTION), Optional.empty(), "spam"));
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#quarantine-caption", "1 record in quarantine");
      awaitText(browser, "#quarantined td", INJECTION);
      awaitText(browser, "#quarantined td", "spam");
      awaitText(browser, "#state", "1 in quarantine");

      browser.click("#quarantined button");
      awaitText(browser, "#notice", "The release is accepted");
      browser.click("#run");

      awaitText(browser, "#runs .chosen td:first-child", "2");
      assertThat(browser.texts("#quarantine")).isEmpty();
      awaitText(browser, "#state", "Healthy");
      assertThat(words(client)).containsOnlyKeys("a");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void tablesShowVersionsAndChangesWithCrawledTextAsText() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    for (String text : new String[] {"kept gone", "kept " + INJECTION}) {
      submit(client, "1", text);
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables");
      awaitText(browser, "#rows", INJECTION);
      assertThat(browser.texts("#rows img")).isEmpty();

      browser.click("#since option[value='1']");
      awaitText(browser, ".came", INJECTION);
      assertThat(browser.texts(".went td")).containsExactly("−", "gone", "1");

      browser.click("#version option[value='1']");
      awaitText(browser, "#rows", "kept");
      browser.type("#keys input", "gone\n");
      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#rows td")).containsExactly("gone", "1");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void asksForATokenWhereOneIsNeeded() throws Exception {
    rig.environment = Map.of(AccessRole.READ.variable(), "sesame");
    try (var browser = new Browser()) {
      browser.open(rig.start().url());
      awaitText(browser, "#login", "needs a token");
      assertThat(browser.texts(".tile")).isEmpty();

      browser.type("#token", "sesame\n");

      awaitText(browser, "#state", "Healthy");
    }
  }

  @Test
  void pipelineShowsTheAuthorsJobAndTheEnginesStepsOnRequest() throws Exception {
    Deployable.deploy(Deployable.Lengths.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    client.run("auto");
    try (var browser = new Browser()) {
      browser.resize(1300);
      browser.open(server.url());
      awaitText(browser, "#graph .input", "documents\ninput · 1 change");
      assertThat(browser.texts(".step b"))
          .containsExactlyInAnyOrder(
              "documents", "measure", "by length", "by text", "lengths", "texts");
      assertThat(browser.texts(".step.output b")).containsExactlyInAnyOrder("lengths", "texts");
      assertThat(browser.texts("#graph path")).hasSize(5);
      assertThat(browser.texts("#rules")).isEmpty();
      assertNothingIsCutOff(browser);

      browser.click("#engine-steps");
      awaitText(browser, ".step b", "scan documents");
      awaitText(browser, "#rules tr", "by length\ttotals as table");
      assertNothingIsCutOff(browser);

      browser.back();
      awaitText(browser, "#graph .input", "documents");
      browser.click("a.step[href*='table=texts']");
      awaitText(browser, "#rows tr", "a\t1");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aLongJobWrapsIntoRowsThatFitTheWindow() throws Exception {
    Deployable.deploy(Deployable.Rounds.class, folder);
    try (var browser = new Browser()) {
      browser.resize(1400);
      browser.open(rig.start().url());
      awaitText(browser, ".step b", "round 24");

      assertThat(browser.texts("#graph path")).hasSizeGreaterThanOrEqualTo(48);
      assertThat(browser.evaluate("document.querySelector('#graph').offsetHeight").asInt())
          .isLessThan(500);
      assertThat(
              browser.evaluate("[...document.querySelectorAll('.step')].map(e => e.offsetWidth)"))
          .hasSize(26)
          .allMatch(width -> width.asInt() >= 90);
      assertNothingIsCutOff(browser);
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void failedRunsOutlastARestartAndMarkTheirStep() throws Exception {
    rig.onMap = text -> Integer.parseInt(text);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", INJECTION);
    assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
    assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#runs .failed", "failed 2 times");
      awaitText(browser, ".step.failed", "documents");

      submit(client, "1", "1");
      client.run("auto");
      browser.open("about:blank");
      rig.close();
      browser.errors();
      browser.open(rig.start().url());
      awaitText(browser, "#runs .failed", INJECTION);
      awaitText(browser, "#graph", "count words");
      assertThat(browser.texts(".step.failed")).isEmpty();

      browser.click("#runs .failed .reason");
      awaitText(browser, ".step.failed", "documents");
      browser.reload();
      awaitText(browser, ".step.failed", "documents");
      assertThat(browser.texts("#runs img")).isEmpty();
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aFailedDeploymentShowsItsStepToAllAndItsMessageToAnAdmin() throws Exception {
    rig.environment = AccessTest.TOKENS;
    Deployable.deploy(Deployable.Lengths.class, folder);
    Server server = rig.start();
    Client admin = adminOf(server);
    submit(admin, "1", "private-text");
    admin.run("auto");
    Deployable.deploy(Deployable.Broken.class, folder);
    try (var browser = new Browser()) {
      browser.open(server.url());
      signIn(browser, "READ");
      awaitText(browser, "#runs .failed", "Deployment 2");
      awaitText(browser, ".step.failed", "by text");
      awaitText(browser, "#state", "Deployment failed");
      assertThat(browser.evaluate("document.body.outerHTML").asText())
          .doesNotContain("private-text");

      browser.click("#change-token");
      signIn(browser, "ADMIN");
      awaitText(browser, "#problem", "private-text");
      assertThat(browser.texts("#problem").get(0))
          .contains("The old job stays live")
          .doesNotContain("pending");
    }
  }

  @Test
  void aDeploymentThatIsCancelledIsListedButRaisesNoAlarm() throws Exception {
    Path hold = Files.createFile(folder.resolve("hold"));
    Deployable.deploy(Deployable.Lengths.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", hold.toString());
    client.run("auto");
    Deployable.deploy(Deployable.Held.class, folder);
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#state", "Building");

      browser.click("#cancel-deployment");
      awaitText(browser, "#runs .failed", "Deployment 2");
      Files.delete(hold);

      awaitText(browser, "#runs .failed .tag", "cancelled");
      awaitText(browser, "#state", "Healthy");
      assertThat(browser.texts("#cancel-deployment")).isEmpty();
    } finally {
      Files.deleteIfExists(hold);
    }
  }

  @Test
  void buttonsAreShownOnlyToThoseWithTheRight() throws Exception {
    rig.environment = AccessTest.TOKENS;
    Server server = rig.start();
    Client admin = adminOf(server);
    submit(admin, "1", "a");
    admin.quarantine(QuarantineRequest.of("documents", List.of("1")));
    admin.run("auto");
    submit(admin, "2", "b");
    var release = new CompletableFuture<Void>();
    rig.onMap = text -> release.join();
    String buttons = "#run, #cancel, #quarantined button";
    try (var browser = new Browser()) {
      browser.open(server.url());
      signIn(browser, "WRITE");
      browser.click("#run");
      awaitText(browser, ".step.live", "documents");
      for (var shown :
          List.of(
              List.of("WRITE", "Run now"),
              List.of("READ"),
              List.of("ADMIN", "Cancel run", "Run now", "Release"))) {
        browser.click("#change-token");
        signIn(browser, shown.get(0));
        awaitText(browser, "#quarantined", "documents");
        assertThat(browser.texts(buttons)).isEqualTo(shown.subList(1, shown.size()));
      }

      browser.click("#cancel");
      awaitText(browser, "#notice", "Cancelled");
      release.complete(null);
      awaitText(browser, "#runs .failed", "cancelled");
      assertThat(admin.status().version()).isEqualTo(1);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void aClickThatComesAfterTheRunIsNotSaidToHaveCancelledIt() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#runs", "first version");

      // The button stays on show until the page's next poll.
      browser.evaluate("document.getElementById('cancel').click()");

      awaitText(browser, "#notice", "Nothing was under way");
    }
  }

  @Test
  void anotherSitesPageCannotStartARunOnAServerWithoutTokens() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    var other = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    other.createContext(
        "/",
        request -> {
          request.sendResponseHeaders(200, 1);
          request.getResponseBody().write('.');
          request.close();
        });
    other.start();
    String run =
        "fetch('%s/v1/runs', {method: 'POST', mode: 'no-cors'}).then(() => 0, () => 0)"
            .formatted(server.url());
    try (var browser = new Browser()) {
      browser.open("http://127.0.0.1:" + other.getAddress().getPort());
      browser.evaluate(run);
      assertThat(client.status().version()).isZero();

      browser.open(server.url());
      browser.evaluate(run);
      assertThat(client.status().version()).isEqualTo(1);
    } finally {
      other.stop(0);
    }
  }

  @Test
  void linksLeadToChangedCellsAndKeysAndSurviveAReloadAndTheBackButton() throws Exception {
    String word = "a&key=b#?%+/é" + INJECTION;
    Server server = rig.start();
    Client client = Rig.client(server);
    for (String text : List.of("same " + word, "same " + word + " " + word, "later")) {
      submit(client, "1", text);
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url());
      browser.click("#runs a[href$='version=2&since=1']");
      awaitText(browser, "#rows-caption", "1 changed, 0 added, 0 removed");
      assertThat(browser.texts("#rows td")).containsExactly("~", word, "1 → 2");
      assertThat(browser.texts("#rows del, #rows ins")).containsExactly("1", "2");

      browser.click("#rows a");
      awaitText(browser, "#rows-caption", "1 row");
      browser.reload();
      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#rows td")).containsExactly(word, "2");

      browser.back();
      awaitText(browser, "#rows ins", "2");
      browser.back();
      awaitText(browser, "#graph", "count words");
      assertThat(browser.errors()).isEmpty();

      browser.open(server.url() + "/#tables?table=words&version=99");
      browser.click("#rows .problem a");
      awaitText(browser, "#rows", "later");
      assertThat(browser.evaluate("location.hash").asText()).contains("version=3");
    }
  }

  @Test
  void everydayTypesAreExactAsKeysAndAMapShowsOnlyItsChangedEntries() throws Exception {
    String beyondADouble = "9007199254740993";
    Deployable.deploy(Deployable.Everyday.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "9007199254740992", "neighbour");
    for (String more : List.of("", " " + INJECTION)) {
      submit(client, beyondADouble, "__proto__ same " + INJECTION + more);
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables?table=typed&since=1");
      awaitText(browser, "#rows-caption", "1 changed, 0 added, 0 removed");
      assertThat(browser.texts("#rows del, #rows ins"))
          .map(String::strip)
          .containsExactly(INJECTION + "1", INJECTION + "2");

      browser.click("#rows td[data-label=bytes] a");
      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#rows a")).containsExactly(beyondADouble, "2027-01-31", "+/8=");
      assertThat(browser.texts("#rows i")).containsExactly(INJECTION, "__proto__", "same");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void theLinkOfAnOptionalKeyThatIsTheWordNullLeadsToItsRow() throws Exception {
    Deployable.deploy(Deployable.OptionalKeys.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "null");
    submit(client, "2", "other");
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables?table=texts");
      awaitText(browser, "#rows-caption", "2 rows");

      browser.click("#rows td[data-label=required] a");

      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#rows a")).containsExactly("all", "null", "null");
    }
  }

  @Test
  void findKeepsAKeyThatItsFieldCannotShow() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a\nb  ab other");
    client.run("auto");
    try (var browser = new Browser()) {
      for (String key : List.of("a%0Ab", "")) {
        browser.open(server.url() + "/#tables?table=words");
        awaitText(browser, "#rows-caption", "4 rows");
        browser.open(server.url() + "/#tables?table=words&key=" + key);
        awaitText(browser, "#rows-caption", "1 row");

        browser.click("#find");

        assertThat(browser.evaluate("location.hash").asText()).endsWith("key=" + key);
      }
    }
  }

  @Test
  void aRecordWhoseOptionalKeyIsTheWordNullIsReleased() throws Exception {
    record Note(Optional<String> optional, String required) {}
    Input<Note> notes = Input.of("notes", Note.class, "optional", "required");
    rig.moreSteps = pipeline -> pipeline.output("copies", pipeline.input(notes), "optional");
    Server server = rig.start();
    Client client = Rig.client(server);
    String line = "{\"optional\": \"null\", \"required\": \"null\"}";
    client.submit(NewBatch.of("notes"), line.getBytes(StandardCharsets.UTF_8));
    client.quarantine(
        new QuarantineRequest(
            "q", Optional.of("notes"), List.of("\"null\"", "null"), Optional.empty(), "spam"));
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#quarantine-caption", "1 record in quarantine");

      browser.click("#quarantined button");

      awaitText(browser, "#notice", "The release is accepted");
      client.run("auto");
      assertThat(client.quarantined(Optional.empty(), 1).count()).isZero();
    }
  }

  @Test
  void anAggregateIsOneStepAndRowsWithoutAKeyArePairedOnlyIfAlone() throws Exception {
    Deployable.deploy(Deployable.Everyday.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a");
    submit(client, "3", "c");
    client.run("auto");
    submit(client, "2", "b");
    client.run("auto");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#graph", "add up");
      assertThat(browser.texts(".step b"))
          .containsExactlyInAnyOrder("documents", "add up", "two", "typed", "summary", "best");

      browser.open(server.url() + "/#tables?table=summary&since=1");
      awaitText(browser, "#rows-caption", "1 changed, 0 added, 0 removed");
      browser.open(server.url() + "/#tables?table=best&since=1");
      awaitText(browser, "#rows-caption", "0 changed, 1 added, 1 removed");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aDifferenceThatIsCutOffShowsNoHalfOfAChangedRow() throws Exception {
    String words = String.join(" ", IntStream.range(0, 300).mapToObj(i -> "w" + i).toList());
    Server server = rig.start();
    Client client = Rig.client(server);
    // The one added row is among the first, so the last line that is read is half of a pair.
    for (String text : List.of(words, words + " " + words + " a")) {
      submit(client, "1", text);
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables?since=1");
      awaitText(browser, "#rows-caption", "The first");
      assertThat(browser.texts("#rows-caption"))
          .containsExactly("The first 200 rows: 199 changed, 1 added, 0 removed");
      assertThat(browser.texts("#rows td[data-label=count]")).containsOnly("1", "1 → 2");
    }
  }

  @Test
  void norDoesItCountChangedRowsAsRemovedIfTheirKeyIsADecimal() throws Exception {
    Deployable.deploy(Deployable.DecimalKeys.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    for (String word : List.of("a ", "b ")) {
      submit(client, "1", word.repeat(300).strip());
      client.run("auto");
    }
    try (var browser = new Browser()) {
      browser.open(server.url() + "/#tables?since=1");
      awaitText(browser, "#rows-caption", "The first");
      assertThat(browser.texts("#rows-caption").get(0))
          .contains("may have a replacement further on")
          .doesNotContain("removed");
    }
  }

  @Test
  void aCostlyMapThatFailsIsMarked() throws Exception {
    Deployable.deploy(Deployable.Parsed.class, folder);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "no number");
    assertThat(Rig.raw(server, "POST /v1/runs", "Content-Length: 0").status()).isEqualTo(503);
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, ".step.failed", "parse");
    }
  }

  @Test
  void everyViewFitsAPhone() throws Exception {
    String wide = "w".repeat(300);
    rig.step = "a step with a long name " + wide;
    rig.machines = new Machines(List.of(), List.of(new Machines.Excluded("host", wide, true)), 1);
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, wide, "a");
    client.run("auto");
    client.quarantine(QuarantineRequest.of("documents", List.of(wide)));
    submit(client, "2", wide);
    client.run("auto");
    rig.onMap = text -> Integer.parseInt(text);
    submit(client, "3", wide);
    assertRefused(ErrorCode.USER_CODE, () -> client.run("auto"));
    try (var browser = new Browser()) {
      for (int width : new int[] {390, 1300}) {
        browser.resize(width);
        for (String view : List.of("overview", "overview?version=2&steps=engine")) {
          browser.open(server.url() + "/#" + view);
          awaitText(browser, "#graph", view.equals("overview") ? "Failed here" : "scan");
          awaitText(browser, "#quarantined", wide);
          assertNothingIsCutOff(browser);
        }
        for (String view : List.of("tables", "tables?since=1")) {
          browser.open(server.url() + "/#" + view);
          awaitText(browser, "#rows-caption", view.equals("tables") ? "1 row" : "1 added");
          assertNothingIsCutOff(browser);
        }
      }
    }
  }

  @Test
  void worksByKeyboardAndKeepsTheFocusWhileVersionsArePublished() throws Exception {
    Server server = rig.start();
    Client client = Rig.client(server);
    submit(client, "1", "a b");
    try (var browser = new Browser()) {
      browser.open(server.url());
      awaitText(browser, "#run", "Run now");
      browser.tabTo("#run");
      browser.press(Browser.ENTER);
      awaitText(browser, "#graph", "2 rows");

      browser.tabTo("#engine-steps");
      browser.press(" ");
      awaitText(browser, "#rules", "invertible reducer");
      browser.press(" ");
      awaitText(browser, "#graph", "2 rows");

      browser.tabTo("a.step");
      submit(client, "2", "c");
      client.run("auto");
      awaitText(browser, "#graph", "3 rows");
      browser.press(Browser.ENTER);
      awaitText(browser, "#rows-caption", "3 rows");

      browser.tabTo("#keys input");
      browser.press("c" + Browser.ENTER);
      awaitText(browser, "#rows-caption", "1 row");
      assertThat(browser.texts("#keys input:focus")).hasSize(1);
      assertThat(browser.errors()).isEmpty();
    }
  }

  private static Client adminOf(Server server) {
    return new Client(List.of(URI.create(server.url())), "ADMIN", Duration.ofSeconds(30));
  }

  private static void signIn(Browser browser, String token) throws Exception {
    awaitText(browser, "#login", "token");
    browser.evaluate("document.getElementById('change-token').textContent = ''");
    browser.type("#token", token + "\n");
    awaitText(browser, "#change-token", token.toLowerCase(Locale.ROOT));
  }

  /** Checks that neither the page nor a part of it scrolls sideways, or hides the end of a text. */
  private static void assertNothingIsCutOff(Browser browser) throws Exception {
    String tooWide =
        """
        [...document.querySelectorAll('html, #graph, .step, .scroll, #runs td')]
          .filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.id || e.className || e.tagName)
        """;
    assertThat(browser.evaluate(tooWide)).isEmpty();
  }

  private static void awaitText(Browser browser, String selector, String text) throws Exception {
    for (int look = 0; look < 300 && !browser.texts(selector).toString().contains(text); look++) {
      Thread.sleep(100);
    }
    assertThat(browser.texts(selector)).as(selector).anyMatch(shown -> shown.contains(text));
  }
}
