package dev.deltaforge.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event.Call;
import dev.deltaforge.faults.history.Event.Failed;
import dev.deltaforge.faults.history.Event.Head;
import dev.deltaforge.faults.history.Event.Redeployed;
import dev.deltaforge.faults.history.Event.Restored;
import dev.deltaforge.faults.history.Event.Sent;
import dev.deltaforge.faults.history.Event.Stuck;
import dev.deltaforge.faults.history.Event.Unrestorable;
import dev.deltaforge.faults.history.Tally;
import dev.deltaforge.faults.load.Calls.Unanswered;
import dev.deltaforge.faults.oracle.Json;
import dev.deltaforge.faults.oracle.Tables;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Folders;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.faults.product.StoreAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** Does from the command line what the runbook allows on a store in use: backups, and new code. */
final class Operator {
  private static final Duration TIME_TO_RUN = Duration.ofMinutes(1);

  private final Calls calls;
  private final Cli cli;
  private final String store;
  private final Path scratch;
  private final Sent firstCrawl;
  private final Pages pages;
  private final Executor turn;
  private int deployments;

  /** The last deployment, until it has been checked. */
  private volatile Variant awaited;

  /** {@code turn} makes each copy, on the caller's thread, when the store is fit to be copied. */
  Operator(
      Calls calls, StoreAccess access, Path scratch, Sent firstCrawl, Pages pages, Executor turn) {
    this.pages = pages;
    this.turn = turn;
    this.calls = calls;
    this.cli = access.cli();
    this.store = access.location();
    this.scratch = scratch;
    this.firstCrawl = firstCrawl;
  }

  /** A backup may fail. One that succeeds must restore, and one that does not is left as it is. */
  void backUp() {
    Path folder = scratch.resolve("backup-" + Clock.nowUs());
    List<Call> call = new ArrayList<>();
    try {
      turn.execute(() -> call.add(command(List.of("backup", store, folder.resolve("store")))));
    } catch (Unanswered failure) {
      Shell.run("rm", "-rf", folder);
      throw failure;
    }
    try {
      calls.record(restore(call.get(0), folder));
      Shell.run("rm", "-rf", folder);
    } catch (IOException | IllegalStateException e) {
      calls.record(new Unrestorable(call.get(0), e.getMessage()));
    }
  }

  /** Deploys a job with other rows, and gives it a minute to go live. */
  void deploy() {
    beginDeployment();
    Clock.within(TIME_TO_RUN, this::deploymentHasEnded);
  }

  void beginDeployment() {
    Variant next = new Variant(++deployments);
    List<Object> words = new ArrayList<>(List.of("deploy", store));
    words.addAll(pages.options(cli.home(), scratch, next.jars(cli.home(), scratch)));
    // A command that fails may have taken effect all the same.
    awaited = null;
    command(words);
    awaited = next;
  }

  /** Once a server no longer calls the deployment "building", every run must use its job. */
  boolean deploymentHasEnded() {
    return awaited == null || (ClientGroup.succeeds(this::runIfBuilt) && awaited == null);
  }

  private void runIfBuilt() {
    var status = calls.get(calls.anyServer(), "/v1/deployments").json();
    if (!status.at("/deployments/0/state").asText().equals("building")) {
      Head head = calls.run(calls.anyServer(), "auto");
      var version = calls.get(calls.anyServer(), "/v1/versions/" + head.version()).json();
      calls.record(new Redeployed(awaited.jarName(), head, version.required("job").asText()));
      awaited = null;
    }
  }

  private Restored restore(Call call, Path folder) throws IOException {
    Path copy = folder.resolve("store");
    Path out = folder.resolve("tables");
    cli.json("run", copy);
    try {
      cli.json("verify", copy);
      cli.json("export", copy, "--out", out);
    } catch (IllegalStateException failure) {
      // The copy of a state with flipped bits has them too.
      if (!failure.getMessage().contains("state/")) {
        throw failure;
      }
      cli.json("run", copy, "--mode=full");
      cli.json("export", copy, "--out", out);
    }
    Map<String, Tally> tables = new TreeMap<>();
    for (String table : Tables.NAMES) {
      List<String> rows = new ArrayList<>();
      for (Path file : Folders.files(out.resolve(table))) {
        Files.readAllLines(file).forEach(row -> rows.add(Json.canonical(Json.parse(row))));
      }
      tables.put(table, Tally.of(rows));
    }
    Head head = Calls.headOf(cli.json("status", copy));
    Path crawl = Files.writeString(folder.resolve("crawl.jsonl"), firstCrawl.lines(), UTF_8);
    var again = cli.json("submit", copy, crawl, "--id", firstCrawl.id());
    int topTerms = Variant.topTermsOf(cli.json("history", copy).at("/versions/0/job").asText());
    return new Restored(call, head, topTerms, tables, again.required("duplicate").asBoolean());
  }

  /** A command that fails counts as a request without an answer. One that hangs is a breach. */
  private Call command(List<Object> words) {
    long startUs = Clock.nowUs();
    Shell.Result result;
    try {
      result = cli.attempt(words.toArray());
    } catch (IllegalStateException hang) {
      calls.record(new Stuck(hang.getMessage()));
      throw new Unanswered(0);
    }
    Call call = new Call(store, startUs, Clock.nowUs());
    if (result.exitCode() != 0) {
      calls.record(new Failed(call, words.get(0).toString(), 0, result.err()));
      throw new Unanswered(0);
    }
    return call;
  }
}
