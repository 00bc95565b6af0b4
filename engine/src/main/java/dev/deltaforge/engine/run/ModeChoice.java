package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.InputChange;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * A mode, and why. {@code AUTO} leaves it open until the real delta is known.
 *
 * @param jobChanged whether another job made the state, so that the run is a full one unless a
 *     phase backfills that state first
 * @param isFullOnRequest whether the caller asked for a full run
 */
public record ModeChoice(Mode mode, String reason, boolean jobChanged, boolean isFullOnRequest) {
  public ModeChoice(Mode mode, String reason, boolean jobChanged) {
    this(mode, reason, jobChanged, false);
  }

  public ModeChoice(Mode mode, String reason) {
    this(mode, reason, false);
  }

  /** Returns as much as can be settled before a run begins. */
  public static ModeChoice before(Version head, List<Batch> batches, JobCode job, Mode requested) {
    if (head.number() > 0 && !head.job().equals(job.identity())) {
      return afterJobChange(head.job(), job, requested);
    } else if (requested == Mode.FULL) {
      return fullOnRequest("a full run was asked for");
    } else if (batches.isEmpty()) {
      return new ModeChoice(Mode.NONE, "no batch is pending");
    } else if (head.number() == 0) {
      return full("this is the first version");
    } else if (requested == Mode.INCREMENTAL) {
      return new ModeChoice(Mode.INCREMENTAL, "an incremental run was asked for");
    }
    return new ModeChoice(Mode.AUTO, "incremental, unless the real delta makes a full run cheaper");
  }

  /**
   * Returns the choice for running {@code job} on state that the job with another identity made.
   */
  private static ModeChoice afterJobChange(String oldIdentity, JobCode job, Mode requested) {
    String reason = "the job changed: " + JobIdentity.difference(oldIdentity, job.identity());
    return requested == Mode.FULL ? fullOnRequest(reason) : new ModeChoice(requested, reason, true);
  }

  /** A changed job's backfill rebuilds only the modules that have used those rules. */
  public ModeChoice orFullForZoneRules(JobCode job, State state) {
    return jobChanged || isFull() || !new Dependencies(job, state).usedOtherZoneRules()
        ? this
        : full(Dependencies.ZONE_RULES + " changed");
  }

  public static ModeChoice afterDamage(String file, State state) {
    return state.files().contains(file)
        ? full("saved state is damaged: a reader could not read " + file)
        : new ModeChoice(Mode.NONE, "the damaged file has been replaced");
  }

  public static ModeChoice full(String reason) {
    return new ModeChoice(Mode.FULL, reason);
  }

  private static ModeChoice fullOnRequest(String reason) {
    return new ModeChoice(Mode.FULL, reason, /* jobChanged= */ false, /* isFullOnRequest= */ true);
  }

  public boolean isFull() {
    return mode == Mode.FULL;
  }

  public boolean isOpen() {
    return mode == Mode.AUTO;
  }

  /**
   * Chooses the cheaper of an incremental and a full run, once the real delta is known. Its size
   * mostly settles that. A sample is mapped only if the answer depends on how many of the edited
   * records' rows cancel.
   *
   * @param delta what was found on the way to the maps
   * @param records how many there were before the run
   */
  record ModeSelector(CostModel costs, InputChange delta, long records) {
    /** Beyond this a ratio tells a reader nothing more. */
    private static final double LARGEST_SHOWN_RATIO = 100;

    ModeChoice choose(Supplier<MapWork> sample) {
      InputVolume old = delta.work.old();
      InputVolume fresh = costs.kept().scaledTo(delta.work.fresh().bytes());
      double most = costs.relativeToFull(MapWork.atMost(old, fresh));
      if (most <= 1) {
        return choice(most, "", "at most");
      } else if (delta.updated == 0) {
        return choice(most, "", "about");
      }
      MapWork likely = sample.get().scaledTo(old, fresh.bytes());
      double rows = 100 * costs.shareOfRows(likely) / 2;
      return choice(
          costs.relativeToFull(likely),
          String.format(Locale.ROOT, ", and by a sample %.1f%% of the rows they all map to", rows),
          "about");
    }

    private ModeChoice choice(double relativeCost, String sampled, String bound) {
      return new ModeChoice(
          relativeCost > 1 ? Mode.FULL : Mode.INCREMENTAL,
          String.format(
              Locale.ROOT,
              "%,d of %,d records changed (%.2f%%)%s; an incremental run costs %s %.2f of a full one, %s",
              delta.changedRecords(),
              records + delta.inserted,
              100.0 * delta.changedRecords() / Math.max(1, records + delta.inserted),
              sampled,
              bound,
              Math.max(0.01, Math.min(LARGEST_SHOWN_RATIO, relativeCost)),
              costs.basis()));
    }
  }
}
