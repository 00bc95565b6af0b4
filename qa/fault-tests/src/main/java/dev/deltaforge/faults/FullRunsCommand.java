package dev.deltaforge.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.campaign.Damage;
import dev.deltaforge.faults.campaign.SustainedDamage;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.strike.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times full runs and {@code verify} under each {@link Damage}, and checks their tables. */
@Command(
    name = "full-runs",
    description = "Start a cluster, and run it in full on a damaged network. Use isolated.")
final class FullRunsCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "HOME", description = "The distribution.")
  Path home;

  @Parameters(index = "1", paramLabel = "DIR", description = "For data and logs.")
  Path folder;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "DAMAGE",
      description = "One for each round; the first is the build's. ${COMPLETION-CANDIDATES}.")
  List<Damage> rounds;

  @Option(names = "--workers", paramLabel = "N")
  int workers = 16;

  @Option(names = "--pages", paramLabel = "N")
  int pages = 250_000;

  @Option(names = "--share", paramLabel = "SHARE", description = "Of machines with damaged links.")
  double share = 0.05;

  @Option(names = "--period", paramLabel = "SECONDS", description = "Between moves of the damage.")
  int periodSeconds = 60;

  @Option(names = "--deaths", paramLabel = "SECONDS", description = "Between deaths.")
  int deathSeconds = 60;

  @Option(names = "--seed", paramLabel = "N")
  long seed = 1;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for cluster up.")
  List<String> settings = new ArrayList<>();

  @Override
  public Integer call() {
    Cli cli = Cli.in(home);
    Path here = folder.toAbsolutePath();
    cli.json("generate", "--pages", pages, "--seed", seed, "--loads", "tick", "--out", here);
    Path crawl = here.resolve("000-build");
    List<String> truth = digestsOnOneMachine(cli, here.resolve("local"), crawl);
    // So the executors stay between the runs, and the servers list them.
    settings.add(0, "spark.deltaforge.workers=executors");
    Cluster.Shape shape = new Cluster.Shape(workers, 4 * workers, "off", 1);
    try (Cluster cluster = new Cluster(cli, here.resolve("cluster"), shape, settings)) {
      cluster.start(Map.of());
      String servers = String.join(",", cluster.servers());
      Network network = new Network(here, cluster.servers());
      cli.json("submit", servers, crawl);
      // A link can be damaged only once its executor listens.
      Clock.await(
          "all executors",
          () -> {
            Http.Answer answer =
                new Http(null).get(cluster.servers().get(0), "/v1/workers", Http.PATIENT);
            return answer.isOk() && answer.json().path("workers").size() == workers;
          });
      boolean held = true;
      for (int round = 0; round < rounds.size(); round++) {
        Damage damage = rounds.get(round);
        Random random = new Random(1000 * seed + round);
        SustainedDamage wear =
            new SustainedDamage(
                cluster,
                network,
                share,
                Duration.ofSeconds(damage.kills() ? deathSeconds : periodSeconds),
                random);
        wear.during(damage, () -> timed(cli, damage, "run", servers, "--mode", "full"));
        JsonNode verdict = wear.during(damage, () -> timed(cli, damage, "verify", servers));
        if (!verdict.path("ok").asBoolean() || !digests(verdict).equals(truth)) {
          System.out.printf("Expected the digests %s, but got %s%n", truth, verdict);
          held = false;
        }
      }
      return held ? 0 : 1;
    }
  }

  private static List<String> digestsOnOneMachine(Cli cli, Path store, Path crawl) {
    cli.json("init", store, "--pipeline", "webindex");
    cli.json("submit", store, crawl);
    cli.json("run", store);
    return digests(cli.json("verify", store));
  }

  private static List<String> digests(JsonNode verdict) {
    return verdict.required("tables").findValuesAsText("digest");
  }

  private static JsonNode timed(Cli cli, Damage damage, Object... command) {
    long startUs = Clock.nowUs();
    JsonNode result = cli.json(command);
    System.out.printf(
        "%tT %-24s %-6s %6.1f s %s %s%n",
        LocalTime.now(),
        damage,
        command[0],
        (double) (Clock.nowUs() - startUs) / Clock.SECOND_US,
        result.path("tasks"),
        result
            .path("stages")
            .valueStream()
            .map(stage -> String.format(Locale.ROOT, "%.1f", stage.path("wall_s").asDouble()))
            .toList());
    return result;
  }
}
