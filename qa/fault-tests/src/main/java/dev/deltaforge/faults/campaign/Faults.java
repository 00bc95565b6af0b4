package dev.deltaforge.faults.campaign;

import dev.deltaforge.faults.campaign.Fault.Company;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.load.Load;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Deployment;
import dev.deltaforge.faults.product.Folders;
import dev.deltaforge.faults.strike.Bits;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Disks;
import dev.deltaforge.faults.strike.Missed;
import dev.deltaforge.faults.strike.Signals;
import dev.deltaforge.faults.strike.Skew;
import dev.deltaforge.faults.strike.Steps;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The faults that any deployment can have, and those of a local store. */
record Faults(Deployment deployment, Load load, Disks disks, Random random) {
  private static final List<String> SKEWS = List.of("+10m", "-10m", "+2d", "-2d");
  private static final List<String> STEPS = List.of("mkdir", "fsync", "link", "rename", "unlink");

  /** About how long a server takes from the poison page's arrival to the version without it. */
  private static final int CONTAINMENT_MILLIS = 5000;

  List<Fault> ofLocalStore() {
    Aim server = Aim.OTHER_SERVER;
    List<Fault> faults = new ArrayList<>(ofAny(server));
    faults.addAll(ofWhole());
    faults.add(fullDisk(server));
    for (String step : STEPS) {
      faults.add(
          Fault.of(
              "crash at " + step,
              server,
              hit -> Steps.crashAt(hit.get(0), step, 1 + random.nextInt(8))));
      faults.add(Fault.of("stall at " + step, server, hit -> Steps.stallAt(hit.get(0), step)));
    }
    return faults;
  }

  List<Fault> ofAny(Aim aim) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.of("kill", aim, Signals::kill), Fault.of("freeze", aim, Signals::freeze)));
    // An executor has the clock of its worker.
    if (!aim.isExecutor()) {
      faults.add(Fault.of("skewed clock", aim, this::skew).with(Company.FIRST));
    }
    return faults;
  }

  List<Fault> ofWhole() {
    return List.of(
        new Fault("power loss", Company.NONE, List.of(), none -> cutAllPower()),
        new Fault("flipped state", Company.NONE, List.of(), none -> flipState()),
        new Fault("late copies", Company.ANY, List.of(), none -> load.sendLateCopies()));
  }

  /** Returns faults that strike a server while it is finding the poison page or quarantining it. */
  List<Fault> amidPoison(Aim server) {
    return List.of(
        Fault.of("kill amid poison", server, hit -> Signals.kill(afterPoison(hit)))
            .with(Company.FIRST),
        Fault.of("freeze amid poison", server, hit -> Signals.freeze(afterPoison(hit)))
            .with(Company.FIRST));
  }

  Fault fullDisk(Aim aim) {
    return Fault.of("full disk", aim, hit -> disks.fill(hit.get(0)));
  }

  private List<Daemon> afterPoison(List<Daemon> victims) {
    load.repairers().awaitPoison();
    Clock.pause(random.nextInt(CONTAINMENT_MILLIS));
    return victims;
  }

  private Cure skew(List<Daemon> victims) {
    return Skew.restart(deployment, victims.get(0), SKEWS.get(random.nextInt(SKEWS.size())));
  }

  private Cure cutAllPower() {
    load.awaitAcknowledgement();
    return disks.cutPower(deployment.daemons());
  }

  /** Nobody restores these bits: the system must recover by itself, with a full run. */
  private Cure flipState() {
    List<Path> files = new ArrayList<>(deployment.stateFiles());
    Missed.unless(!files.isEmpty(), "no file of the state was found");
    // Or else a run would read its sound copies, and never meet the damage.
    deployment.daemons().stream()
        .map(Daemon::cache)
        .distinct()
        .forEach(cache -> files.addAll(Folders.files(cache)));
    Bits.flipOneInEach(files, random);
    return Cure.NONE;
  }
}
