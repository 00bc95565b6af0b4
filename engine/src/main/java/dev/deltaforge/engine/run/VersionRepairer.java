package dev.deltaforge.engine.run;

import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.TableWalk;
import dev.deltaforge.store.TableWalk.Step;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the tables of older versions readable again after damage. Recomputes the newest unreadable
 * version's tables from its kept input. Earlier versions are then read from those tables.
 */
public final class VersionRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(VersionRepairer.class);

  /** Each repair costs a full run. A file that is in both a base and a delta needs two repairs. */
  private static final int MOST_VERSIONS = 2;

  /** The segments of so many versions are read at once. */
  private static final int VERSIONS_IN_A_CHECK = 1024;

  private final Store store;
  private final Run run;
  private final Function<Version, JobCode> makerOf;

  /**
   * The segments of the last whole step, if they were sound. Those of the next are much the same.
   */
  private Set<Segment> sound = Set.of();

  /** Damage to a later version, which the version at hand shares. */
  private Optional<DamagedFileException> inherited = Optional.empty();

  /**
   * {@code makerOf} is asked only for damaged versions, and may give a job that did not make one.
   */
  public VersionRepairer(Store store, Run run, Function<Version, JobCode> makerOf) {
    this.makerOf = makerOf;
    this.store = store;
    this.run = run;
  }

  /** Ends early at a version that clean-up takes, since all older ones are gone too. */
  public void repairBefore(long head) {
    try {
      long after = head;
      for (int repaired = 0; ; repaired++) {
        Optional<Repair> next = nextRepairBefore(after);
        if (next.isEmpty()) {
          return;
        }
        Repair repair = next.get();
        after = repair.version.number();
        if (repaired == MOST_VERSIONS) {
          LOG.warn("Version {} cannot be read yet. Make another full run.", after);
          return;
        }
        LOG.warn("The tables of version {} are computed again. {}", after, repair.reason);
        store.kept().mended().save(after, folder -> tablesOf(repair.version, repair.maker, folder));
      }
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.EXPIRED) {
        throw e;
      }
    }
  }

  private record Repair(Version version, JobCode maker, String reason) {}

  private Optional<Repair> nextRepairBefore(long after) {
    TableWalk walk = store.kept().walk();
    inherited = Optional.empty();
    long oldest = Math.max(1, store.kept().oldest());
    for (long number = store.numberBefore(after); number >= oldest; ) {
      List<Step> steps = new ArrayList<>();
      try {
        for (;
            number >= oldest && steps.size() < VERSIONS_IN_A_CHECK;
            number = store.numberBefore(number)) {
          steps.add(walk.stepTo(number));
        }
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
        oldest = Long.MAX_VALUE;
      }
      if (inherited.isPresent() || damageIn(steps).isPresent()) {
        for (Step step : steps) {
          Optional<Repair> repair = repairOf(step);
          if (repair.isPresent()) {
            return repair;
          }
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Repair> repairOf(Step step) {
    inherited = damageIn(List.of(step)).or(() -> inherited.filter(it -> !step.isWhole()));
    if (inherited.isEmpty()) {
      return Optional.empty();
    }
    DamagedFileException damage = inherited.get();
    Version version = store.version(step.version());
    // A whole folder is gone if clean-up came between, or a plain copy left derived state out.
    // There each version would cost a full run, so only those that consumers need are repaired.
    if (!isConsumed(version) && store.storage().status(Folders.parentOf(damage.path())).isEmpty()) {
      return Optional.empty();
    }
    JobCode maker = makerOf.apply(version);
    if (!maker.identity().equals(version.job())) {
      LOG.warn(
          "Version {} stays unreadable, since its job cannot be loaded as it was. {}",
          version.number(),
          damage.getMessage());
      return Optional.empty();
    }
    return Optional.of(new Repair(version, maker, damage.getMessage()));
  }

  private boolean isConsumed(Version version) {
    return store.consumers().registry().consumers().values().stream()
        .anyMatch(it -> it.version() == version.number());
  }

  private Optional<DamagedFileException> damageIn(List<Step> steps) {
    StateEdit unread = new StateEdit(State.EMPTY);
    Set<Segment> seen = new HashSet<>(sound);
    for (Step step : steps) {
      step.sets().forEach((set, all) -> unread.add(set, all.stream().filter(seen::add).toList()));
    }
    try {
      run.compactor().check(unread.finish());
    } catch (DamagedFileException e) {
      return Optional.of(e);
    }
    steps.stream()
        .filter(Step::isWhole)
        .reduce((later, earlier) -> earlier)
        .ifPresent(
            last ->
                sound =
                    last.sets().values().stream()
                        .flatMap(List::stream)
                        .collect(Collectors.toSet()));
    return Optional.empty();
  }

  private State tablesOf(Version version, JobCode maker, String folder) {
    State computed =
        run.with(maker)
            .compute(
                store.state(version.number()),
                PendingInput.of(List.of()),
                ModeChoice.full("an older version is damaged"),
                Destination.ofTablesAlone(folder))
            .state();
    StateEdit tables = new StateEdit(State.EMPTY);
    for (Table table : version.tables()) {
      String set = Table.setOf(table.name());
      if (!computed.digest(set).equals(table.digest())) {
        throw new DeltaForgeException(
            ErrorCode.AUDIT_FAILED,
            "The job no longer gives the rows that table '%s' had in version %d."
                .formatted(table.name(), version.number()));
      }
      tables.add(set, computed.segments(set));
    }
    return tables.finish();
  }
}
