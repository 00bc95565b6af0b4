package dev.deltaforge.faults.campaign;

import dev.deltaforge.faults.check.Promise;
import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.load.Pages;
import dev.deltaforge.faults.oracle.Poison;
import dev.deltaforge.faults.oracle.Tables;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Deployment;
import dev.deltaforge.faults.product.SharedFolder;
import dev.deltaforge.faults.product.StoreAccess;
import dev.deltaforge.faults.strike.Disks;
import dev.deltaforge.faults.strike.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Rounds of faults on a new deployment, until the time is up.
 *
 * @param overlap the most faults in one round
 * @param only picks faults by their kind and aims, as in {@code freeze [JOURNAL]}
 * @param adminTasks whether the load has snapshots, pins, backups and deployments too
 * @param repairs whether it has rollbacks, quarantines, cancellations and a poison page instead,
 *     with snapshots, backups and deployments
 */
public record LongRun(
    Cli cli,
    Path folder,
    long seed,
    Duration length,
    int overlap,
    Pattern only,
    boolean adminTasks,
    boolean repairs,
    Pages pages) {
  private static final Map<String, Integer> DAEMONS_WITH_DISKS =
      Map.of(
          "zookeeper",
          3,
          "journal",
          3,
          "namenode",
          2,
          "datanode",
          5,
          "scratch/worker",
          Cluster.WORKERS,
          "scratch/ingest",
          Cluster.WORKERS,
          "scratch/server",
          3);

  /** Longer than the longest timeout of any daemon. */
  private static final int PAST_TIMEOUTS_MILLIS = 13_000;

  /** A local store has no timeouts to outlast, only versions to miss. */
  private static final int MANY_VERSIONS_MILLIS = 2000;

  /** A fault that is alone stays until the system has got round it, or plainly will not. */
  private static final Duration TIME_TO_GET_ROUND = Duration.ofSeconds(70);

  /** Takes further settings of the cluster, as {@code NAME=VALUE}. */
  public Report onCluster(List<String> settings) throws IOException {
    Disks disks = new Disks(folder);
    Path site = folder.resolve("cluster");
    DAEMONS_WITH_DISKS.forEach(
        (role, count) -> {
          for (int number = 1; number <= count; number++) {
            disks.add(site.resolve(role + "-" + number));
          }
        });
    try (Cluster cluster = new Cluster(cli, site, settings.toArray(String[]::new));
        Campaign campaign = begin(cluster)) {
      Random random = new Random(seed);
      Faults common = new Faults(cluster, campaign.load(), disks, random);
      List<Fault> faults =
          new ClusterFaults(cluster, common, new Network(folder, cluster.servers())).all();
      withDisks(cluster).forEach(disks::backUp);
      Runnable beforeRound =
          () -> {
            // An old disk may be of any age.
            List<Daemon> daemons = withDisks(cluster);
            disks.backUp(daemons.get(random.nextInt(daemons.size())));
            Clock.await("three replicas of each block", cluster::isFullyReplicated);
          };
      return play(
          campaign,
          withPoison(faults, common, Aim.LEADING_SERVER),
          beforeRound,
          hand -> hold(campaign, hand));
    }
  }

  public Report onLocalStore() throws IOException {
    Disks disks = new Disks(folder);
    disks.add(folder.resolve(SharedFolder.DISK));
    try (SharedFolder servers = new SharedFolder(cli, folder, 3);
        Campaign campaign = begin(servers)) {
      Faults faults = new Faults(servers, campaign.load(), disks, new Random(seed));
      return play(
          campaign,
          withPoison(faults.ofLocalStore(), faults, Aim.OTHER_SERVER),
          () -> {},
          hand -> Clock.pause(MANY_VERSIONS_MILLIS));
    }
  }

  /** With repairs, about one fault in four is timed to meet an automatic quarantine. */
  private List<Fault> withPoison(List<Fault> usual, Faults common, Aim server) {
    List<Fault> faults = new ArrayList<>(usual);
    while (repairs && faults.size() < usual.size() * 4 / 3) {
      faults.addAll(common.amidPoison(server));
    }
    return faults;
  }

  private Campaign begin(Deployment deployment) throws IOException {
    if (repairs) {
      deployment.quarantineAbove(Poison.BUDGET);
    }
    deployment.start(Map.of());
    if (pages == Pages.LOOPED) {
      Tables.expectLoops();
    }
    if (pages.needsDeployment()) {
      StoreAccess store = deployment.access();
      List<Object> words = new ArrayList<>(List.of("deploy", store.location()));
      words.addAll(pages.options(cli.home(), folder, List.of()));
      store.cli().json(words.toArray());
    }
    Campaign campaign = new Campaign(deployment, seed, pages, folder.resolve("history.jsonl"));
    if (repairs) {
      campaign.load().addRepairs();
      campaign.load().addOperator(deployment.access(), folder);
    } else if (adminTasks) {
      campaign.addAdminTasks();
    }
    return campaign;
  }

  /** A system that does not recover ends the run, and what was recorded is still checked. */
  private Report play(
      Campaign campaign, List<Fault> faults, Runnable beforeRound, Consumer<List<Fault>> hold)
      throws IOException {
    Random random = new Random(seed);
    Deck deck =
        new Deck(
            faults.stream()
                .filter(fault -> only.matcher(fault.kind() + " " + fault.aims()).find())
                .toList(),
            random);
    long endUs = Clock.nowUs() + length.toSeconds() * Clock.SECOND_US;
    try {
      while (Clock.nowUs() < endUs) {
        beforeRound.run();
        List<Fault> hand = deck.deal(overlap);
        campaign.round(hand, () -> hold.accept(hand));
      }
    } catch (IllegalStateException stuck) {
      return campaign.giveUp(stuck.getMessage());
    }
    Report report = campaign.finish();
    if (repairs) {
      return report.alsoDue(Promise.ofRepairs()).alsoDue(Promise.BACKED_UP, Promise.DEPLOYED);
    }
    return adminTasks ? report.alsoDue(Promise.ofAdminTasks()) : report;
  }

  private static void hold(Campaign campaign, List<Fault> hand) {
    Clock.pause(PAST_TIMEOUTS_MILLIS);
    if (hand.size() == 1 && hand.get(0).aims().size() == 1) {
      campaign.load().allowProgress(TIME_TO_GET_ROUND);
    }
  }

  private static List<Daemon> withDisks(Cluster cluster) {
    return cluster.daemons().stream()
        .filter(
            daemon ->
                DAEMONS_WITH_DISKS.keySet().stream().anyMatch(role -> role.endsWith(daemon.role())))
        .toList();
  }
}
