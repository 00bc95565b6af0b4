package dev.deltaforge.faults.campaign;

import static dev.deltaforge.faults.campaign.Aim.ACTIVE_MASTER;
import static dev.deltaforge.faults.campaign.Aim.ACTIVE_NAMENODE;
import static dev.deltaforge.faults.campaign.Aim.DATANODE;
import static dev.deltaforge.faults.campaign.Aim.JOURNAL;
import static dev.deltaforge.faults.campaign.Aim.LEADING_SERVER;
import static dev.deltaforge.faults.campaign.Aim.LEADING_ZOOKEEPER;
import static dev.deltaforge.faults.campaign.Aim.OTHER_SERVER;
import static dev.deltaforge.faults.campaign.Aim.OTHER_ZOOKEEPER;
import static dev.deltaforge.faults.campaign.Aim.STANDBY_NAMENODE;
import static dev.deltaforge.faults.campaign.Aim.WORKER;

import dev.deltaforge.faults.campaign.Fault.Company;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Folders;
import dev.deltaforge.faults.strike.Bits;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Disks;
import dev.deltaforge.faults.strike.Links;
import dev.deltaforge.faults.strike.Links.Link;
import dev.deltaforge.faults.strike.Links.State;
import dev.deltaforge.faults.strike.Network;
import dev.deltaforge.faults.strike.Network.Harm;
import dev.deltaforge.faults.strike.Signals;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Every fault of a cluster, on every kind of daemon that it applies to. */
record ClusterFaults(Cluster cluster, Faults common, Network network) {
  private static final List<Aim> WITH_DISKS =
      List.of(
          LEADING_ZOOKEEPER,
          OTHER_ZOOKEEPER,
          JOURNAL,
          ACTIVE_NAMENODE,
          STANDBY_NAMENODE,
          DATANODE,
          WORKER,
          Aim.INGEST,
          LEADING_SERVER);

  List<Fault> all() {
    List<Fault> faults = new ArrayList<>(common.ofWhole());
    for (Aim aim : Aim.values()) {
      faults.addAll(common.ofAny(aim));
      if (!aim.isExecutor()) {
        List.of(Harm.values()).forEach(harm -> faults.add(onNetwork(harm, aim)));
      }
    }
    faults.add(
        onNetwork(
            Harm.PARTITION,
            LEADING_SERVER,
            ACTIVE_NAMENODE,
            JOURNAL,
            DATANODE,
            DATANODE,
            DATANODE));
    faults.add(onNetwork(Harm.PARTITION, OTHER_SERVER, ACTIVE_NAMENODE));
    faults.add(new Fault("kill", Company.ANY, List.of(Aim.INGEST, LEADING_SERVER), Signals::kill));
    faults.add(amidUploads("kill", Signals::kill));
    faults.add(amidUploads("freeze", Signals::freeze));
    faults.add(amidUploads("partition", hit -> network.harm(Harm.PARTITION, hit)));
    List.of(WORKER, Aim.INGEST).forEach(aim -> faults.addAll(onTasksOf(aim)));
    WITH_DISKS.forEach(aim -> faults.addAll(onDisk(aim)));
    faults.add(common.fullDisk(OTHER_SERVER));
    faults.addAll(onData());
    faults.add(
        new Fault(
            "failover while forgotten",
            Company.NONE,
            List.of(WORKER, ACTIVE_MASTER),
            this::forgetAndFailOver));
    faults.add(new Fault("1% of tasks failing", Company.FIRST, List.of(), none -> failTasks(0.01)));
    faults.add(new Fault("20% of tasks failing", Company.FIRST, List.of(), none -> failTasks(0.2)));
    return faults;
  }

  /** Large runs go to Spark's workers, and small ones to the ingest processes. */
  private List<Fault> onTasksOf(Aim worker) {
    Link missing = new Link(0, 1, State.MISSING);
    Link slow = new Link(0, 1, State.SLOW);
    return List.of(
        onNetwork(Harm.PARTITION, LEADING_SERVER, LEADING_ZOOKEEPER, worker),
        onLinks("link missing one way", worker, missing),
        onLinks("link missing both ways", worker, missing, missing.reversed()),
        onLinks("link slow", worker, slow, slow.reversed()),
        new Fault("kill between stages", Company.FIRST, List.of(worker), this::killMidRun),
        new Fault(
            "two machines' disks lost",
            Company.SPARING,
            List.of(DATANODE, DATANODE, worker, worker),
            hit -> common.disks().empty(killUsersOfDisks(hit))));
  }

  private Fault onNetwork(Harm harm, Aim... side) {
    String kind = harm.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    return new Fault(kind, Company.ANY, List.of(side), hit -> network.harm(harm, hit));
  }

  /** Strikes a worker together with an ingest process that holds uploads. */
  private Fault amidUploads(String kind, Function<List<Daemon>, Cure> strike) {
    return new Fault(
        kind + " amid uploads",
        Company.ANY,
        List.of(Aim.INGEST, WORKER),
        hit -> common.load().whileCrowding(hit.get(0).url(), () -> strike.apply(hit)));
  }

  /** Strikes between two machines, each a worker and a DataNode, which still reach all others. */
  private Fault onLinks(String kind, Aim worker, Link... damaged) {
    return new Fault(
        kind,
        Company.ANY,
        List.of(worker, DATANODE, worker, DATANODE),
        hit -> {
          Links links = network.links();
          links.damage(List.of(hit.subList(0, 2), hit.subList(2, 4)), List.of(damaged));
          return links::restore;
        });
  }

  private List<Fault> onDisk(Aim aim) {
    Disks disks = common.disks();
    return List.of(
        common.fullDisk(aim),
        Fault.of("power loss", aim, hit -> disks.cutPower(killUsersOfDisks(hit))),
        Fault.of("empty disk", aim, hit -> disks.empty(killUsersOfDisks(hit)))
            .with(Company.SPARING),
        Fault.of("old disk", aim, hit -> disks.rollBack(killUsersOfDisks(hit).get(0)))
            .with(Company.SPARING));
  }

  /** A worker's disk also holds the cache of its machine's ingest process. Returns the victims. */
  private List<Daemon> killUsersOfDisks(List<Daemon> victims) {
    List<String> names =
        victims.stream()
            .filter(WORKER::fits)
            .map(it -> it.name().replace("worker", "ingest"))
            .toList();
    List<Daemon> users =
        cluster.daemons().stream()
            .filter(it -> names.contains(it.name()) && !it.processes().isEmpty())
            .toList();
    if (!users.isEmpty()) {
      Signals.kill(users);
    }
    return victims;
  }

  private List<Fault> onData() {
    return List.of(
        Fault.of("flipped cache", WORKER, this::flipCache),
        Fault.of("flipped cache", OTHER_SERVER, this::flipCache),
        Fault.of("flipped replicas", DATANODE, this::flipReplicas).with(Company.SPARING),
        new Fault(
            "two disks lost after a write with a third frozen",
            Company.NONE,
            List.of(DATANODE, DATANODE, DATANODE),
            this::loseTwoAfterWrite));
  }

  private Cure flipCache(List<Daemon> victims) {
    Bits.flipOneInEach(Folders.files(victims.get(0).cache()), common.random());
    return Cure.NONE;
  }

  /** The cure restores them, or a later loss of two disks would be a loss of three replicas. */
  private Cure flipReplicas(List<Daemon> victims) {
    List<Path> blocks =
        Folders.files(victims.get(0).folder()).stream()
            .filter(file -> file.getFileName().toString().matches("blk_\\d+"))
            .toList();
    return Bits.flipOneInEach(blocks, common.random());
  }

  private Cure loseTwoAfterWrite(List<Daemon> victims) {
    Cure wake = Signals.freeze(victims.subList(2, 3));
    common.load().awaitProgress();
    common.load().awaitAcknowledgement();
    common.disks().empty(victims.subList(0, 2));
    return wake;
  }

  /** The next master does not know the worker, which wakes while no master is in charge. */
  private Cure forgetAndFailOver(List<Daemon> victims) {
    Cure wake = Signals.freeze(victims.subList(0, 1));
    Clock.await(
        "the master to give up the worker",
        () -> cluster.liveWorkers(victims.get(1)) < Cluster.WORKERS);
    Signals.kill(victims.subList(1, 2));
    wake.apply();
    return Cure.NONE;
  }

  private Cure killMidRun(List<Daemon> victims) {
    new Runs(cluster).awaitMidRun();
    return Signals.kill(victims);
  }

  private Cure failTasks(double share) {
    killServersToFail(share);
    cluster.start(Map.of());
    new Runs(cluster).awaitRetry();
    return () -> killServersToFail(0);
  }

  private void killServersToFail(double share) {
    cluster.failTasks(share);
    Signals.kill(
        cluster.daemons().stream().filter(daemon -> daemon.role().equals("server")).toList());
  }
}
