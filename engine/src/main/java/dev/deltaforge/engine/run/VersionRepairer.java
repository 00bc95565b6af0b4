package dev.deltaforge.engine.run;

import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SignedSegments;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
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

  private final Store store;
  private final Run run;
  private final Function<Version, JobCode> makerOf;
  private final Set<Segment> sound = new HashSet<>();

  /**
   * {@code makerOf} is asked only for damaged versions, and may give a job that did not make one.
   */
  public VersionRepairer(Store store, Run run, Function<Version, JobCode> makerOf) {
    this.makerOf = makerOf;
    this.store = store;
    this.run = run;
  }

  /** Starts again whenever clean-up takes a version that it was reading. */
  public void repairBefore(long head) {
    while (true) {
      long oldest = store.kept().oldest();
      try {
        repairKeptBefore(head);
        return;
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.EXPIRED || store.kept().oldest() == oldest) {
          throw e;
        }
      }
    }
  }

  private void repairKeptBefore(long head) {
    List<Version> older =
        store.kept().history(Integer.MAX_VALUE).stream().filter(it -> it.number() < head).toList();
    if (damageIn(older).isEmpty()) {
      return;
    }
    int repaired = 0;
    for (Version version : older) {
      // A whole folder is gone if clean-up came between, or a plain copy left derived state out.
      // There each version would cost a full run, so only those that consumers need are repaired.
      Optional<DamagedFileException> damage =
          damageIn(List.of(version))
              .filter(
                  it ->
                      isConsumed(version)
                          || store.storage().status(Folders.parentOf(it.path())).isPresent());
      if (damage.isEmpty()) {
        continue;
      }
      JobCode maker = makerOf.apply(version);
      if (!maker.identity().equals(version.job())) {
        LOG.warn(
            "Version {} stays unreadable, since its job cannot be loaded as it was. {}",
            version.number(),
            damage.get().getMessage());
        continue;
      }
      if (repaired++ == MOST_VERSIONS) {
        LOG.warn("Version {} cannot be read yet. Make another full run.", version.number());
        return;
      }
      LOG.warn(
          "The tables of version {} are computed again. {}",
          version.number(),
          damage.get().getMessage());
      store.kept().mended().save(version.number(), folder -> tablesOf(version, maker, folder));
    }
  }

  private boolean isConsumed(Version version) {
    return store.consumers().registry().consumers().values().stream()
        .anyMatch(it -> it.version() == version.number());
  }

  /** Reads the segments of these versions' tables that have not been read yet. */
  private Optional<DamagedFileException> damageIn(List<Version> versions) {
    StateEdit edit = new StateEdit(State.EMPTY);
    long oldest = store.kept().oldest();
    for (Version version : versions) {
      for (Table table : version.number() < oldest ? List.<Table>of() : version.tables()) {
        SignedSegments all = store.kept().table(version.number(), table.name());
        edit.add(
            Table.setOf(table.name()),
            Stream.concat(all.added().stream(), all.subtracted().stream())
                .filter(segment -> !sound.contains(segment))
                .toList());
      }
    }
    State unread = edit.finish();
    try {
      run.compactor().check(unread);
      unread.sets().values().forEach(sound::addAll);
      return Optional.empty();
    } catch (DamagedFileException e) {
      return Optional.of(e);
    }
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
