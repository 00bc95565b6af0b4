package dev.deltaforge.engine.run;

import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.scan.VersionScan;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Verification;
import dev.deltaforge.store.DamagedBodies;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks a version against a from-scratch run over its kept input, and its files against their
 * digests. It also reads all else that the store needs to go on: see {@link InventoryCheck}. It
 * writes nothing to the store.
 */
public record Verifier(Store store, Run run, Phases phases) {
  public Verification verify(long number) {
    Version version = store.version(number);
    if (number > 0 && !version.job().equals(run.job().identity())) {
      throw cannotRecompute(version, JobIdentity.difference(version.job(), run.job().identity()));
    } else if (new Dependencies(run.job(), store.state(number)).usedOtherZoneRules()) {
      throw cannotRecompute(version, Dependencies.ZONE_RULES + " changed");
    }
    DamagedBodies bodies = store.damagedBodies();
    boolean endsSuspicion = bodies.areSuspected() && number == store.head().number();
    Verification found =
        bodies.noting(
            () -> store.kept().reading(number, () -> verify(version, store.state(number))));
    if (!found.ok()) {
      // Unless the caller holds a pin, files that are missing may only have expired.
      store.kept().require(number);
    } else if (endsSuspicion) {
      bodies.clear();
    }
    return found;
  }

  /** The files are checked all the same, since a backup made before an upgrade has no later one. */
  private DeltaForgeException cannotRecompute(Version version, String difference) {
    String refusal =
        "Version %d was computed by other code than the job's present one (%s). Verify a later one."
            .formatted(version.number(), difference);
    if (version.number() < store.head().number()) {
      return new DeltaForgeException(ErrorCode.BAD_USAGE, refusal);
    }
    List<String> damage = allDamage(version, store.state(version.number()));
    store.kept().require(version.number());
    return damage.isEmpty()
        ? new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            refusal + " All files that a restore needs were read, and are sound.")
        : new DeltaForgeException(ErrorCode.DAMAGED_FILE, String.join(" ", damage));
  }

  private List<String> allDamage(Version version, State state) {
    List<String> damage = new ArrayList<>(damageIn(version, state));
    Damage.foundBy(() -> damage.addAll(damageInTheRest()))
        .ifPresent(found -> damage.add(found.getMessage()));
    return damage;
  }

  /**
   * Clean-up may delete a file while it is read, so only those count that are needed afterwards.
   */
  private List<String> damageInTheRest() {
    List<DamagedFileException> found =
        store.atHead(
            head -> {
              InventoryCheck check = new InventoryCheck(store, phases, ReadTask.on(run));
              return Stream.concat(check.inPendingWork().stream(), check.inSources().stream())
                  .toList();
            });
    Set<String> needed =
        found.isEmpty() ? Set.of() : store.atHead(head -> store.requiredFiles().files());
    return found.stream()
        .filter(it -> needed.contains(it.path()) || it.path().endsWith(Folders.MANIFEST))
        .map(Throwable::getMessage)
        .toList();
  }

  private Verification verify(Version version, State state) {
    State expected =
        run.compute(
                state, PendingInput.of(List.of()), ModeChoice.full("verify"), Destination.NOWHERE)
            .state();
    List<Verification.Comparison> tables =
        version.tables().stream().map(table -> compare(table, state, expected)).toList();
    List<String> damage = allDamage(version, state);
    boolean ok = damage.isEmpty() && tables.stream().allMatch(Verification.Comparison::ok);
    return new Verification(version.number(), version.inputVersion(), ok, tables, damage);
  }

  private static Verification.Comparison compare(Table table, State state, State expected) {
    Digest saved = state.digest(Table.setOf(table.name()));
    Digest right = expected.digest(Table.setOf(table.name()));
    boolean ok = saved.equals(right) && table.digest().equals(right);
    return new Verification.Comparison(
        table.name(), ok, saved.rows(), saved.hex(), right.rows(), right.hex());
  }

  private List<String> damageIn(Version version, State state) {
    try {
      return checkFiles(version, state);
    } catch (DeltaForgeException e) {
      if (e.code().blame() != ErrorCode.Blame.DATA) {
        throw e;
      }
      store.damagedBodies().note(e);
      return List.of(e.getMessage());
    }
  }

  /** Reads the files that the version has now. Only a full version has its operators' state. */
  private List<String> checkFiles(Version version, State state) {
    if (isFullVersion(version)) {
      try {
        run.compactor().check(state);
        return List.of();
      } catch (DamagedFileException e) {
        // No run will read operators' state that the head has dropped, and no repair brings it
        // back.
        if (isFullVersion(version)
            && store.atHead(head -> store.state(head.number())).files().contains(e.path())) {
          throw e;
        }
      }
    }
    run.compactor().check(StateEdit.inputOf(state));
    return new VersionScan(store, version.number(), run.runner(), run.job(), run.tracker())
        .tablesThatDiffer().stream()
            .map(table -> "The rows of table '%s' do not add up to its digest.".formatted(table))
            .toList();
  }

  private boolean isFullVersion(Version version) {
    long number = version.number();
    return store.kept().baseOf(number) == number && !store.kept().isMended(number);
  }
}
