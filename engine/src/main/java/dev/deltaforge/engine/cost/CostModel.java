package dev.deltaforge.engine.cost;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import java.util.Locale;
import java.util.Optional;

/**
 * What a store has learned from its runs. Either kind of run costs the bytes that it maps, plus its
 * later stages. Those are only ever measured against the maps of the same run, so a slow machine or
 * a cold JVM is on both sides of the ratio.
 */
public final class CostModel {
  private static final Note<Saved> NOTE = Note.lasting("costs", Codec.of(Saved.class));

  /** With nothing measured, rewriting this share of the records costs what a full run does. */
  private static final double FIRST_CROSSOVER = 0.25;

  /** Twice the changes cost less than twice as much, as they share keys and blocks. */
  private static final double ECONOMY_OF_SCALE = 0.8;

  /** A run that changes less of the rows says nothing about one that changes half of them. */
  private static final double LEAST_REPRESENTATIVE_SHARE = 0.005;

  private final Saved saved;

  /**
   * Both estimates are in passes of the maps over all kept input.
   *
   * @param job the hash of the identity of the job that was measured
   * @param rebuild what the later stages cost in a full run. The name is the stored one
   * @param update what they would cost in an incremental run that changed as many rows as there are
   */
  record Saved(long job, InputVolume kept, Estimate rebuild, Estimate update) {}

  /**
   * A mean of measurements, in which big runs count most and old ones fade.
   *
   * @param weight how much has been measured, in stores' worth of rows
   */
  record Estimate(double mean, double weight, long runs) {
    static final Estimate NONE = new Estimate(0, 0, 0);

    /** The past never weighs more than this, so one full run outweighs all that came before. */
    private static final double MEMORY = 0.5;

    Estimate with(double measured, double share) {
      double total = Math.min(weight, MEMORY) + share;
      return new Estimate(mean + (measured - mean) * share / total, total, runs + 1);
    }

    double orElse(double guess) {
      return runs == 0 ? guess : mean;
    }
  }

  private CostModel(Saved saved) {
    this.saved = saved;
  }

  /** Returns what the state knows about this job. Other code's timings are forgotten. */
  public static CostModel of(State state, String jobIdentity) {
    long job = jobIdentity.hashCode();
    Optional<Saved> last = NOTE.readFrom(state);
    InputVolume kept = last.map(Saved::kept).orElse(InputVolume.NONE);
    return new CostModel(
        last.filter(saved -> saved.job == job)
            .orElse(new Saved(job, kept, Estimate.NONE, Estimate.NONE)));
  }

  /** Returns the bytes of all the input that the state keeps, before compression. */
  public static long inputBytesIn(State state) {
    return NOTE.readFrom(state).map(saved -> saved.kept.bytes()).orElse(0L);
  }

  public State savedIn(State state) {
    return NOTE.savedIn(state, saved);
  }

  /** Returns the size of all kept input. */
  public InputVolume kept() {
    return saved.kept;
  }

  /** Returns what doing the work incrementally costs, as a multiple of a full run. */
  public double relativeToFull(MapWork work) {
    double incremental = work.mappedBytes() + update() * load(work);
    double full = (1 + fullRun()) * work.appliedTo(kept()).bytes();
    return incremental / Math.max(1, full);
  }

  /** Returns the share of the maps' rows that the work changes. Replacing every row makes 2. */
  public double shareOfRows(MapWork work) {
    return (double) work.changedRows() / Math.max(1, largerSide(work).rows());
  }

  /** Learns from a full run, which mapped {@code all}. */
  public CostModel afterFull(InputVolume all, RunTiming timing) {
    Estimate full =
        timing.isRepresentative() ? saved.rebuild.with(timing.reduceCost(1), 1) : saved.rebuild;
    return new CostModel(new Saved(saved.job, all, full, saved.update));
  }

  /** Returns the same estimates, for kept input that a changed job maps to this much. */
  public CostModel remapped(InputVolume all) {
    return new CostModel(new Saved(saved.job, all, saved.rebuild, saved.update));
  }

  /** Returns the same estimates, for the kept input after this work. */
  public CostModel resized(MapWork work) {
    return remapped(work.appliedTo(kept()));
  }

  /** Learns from an incremental run. */
  public CostModel afterIncremental(MapWork work, RunTiming timing) {
    double share = shareOfRows(work);
    Estimate update =
        timing.isRepresentative() && share >= LEAST_REPRESENTATIVE_SHARE
            ? saved.update.with(timing.reduceCost(work.mappedBytes()) / load(work), share)
            : saved.update;
    return new CostModel(new Saved(saved.job, work.appliedTo(kept()), saved.rebuild, update));
  }

  /** Returns the share of the records that, if wholly rewritten, makes both ways cost the same. */
  public double crossover() {
    double low = 0;
    double high = 1;
    while (high - low > 1e-4) {
      double churn = (low + high) / 2;
      if (2 * churn + update() * Math.pow(2 * churn, ECONOMY_OF_SCALE) < 1 + fullRun()) {
        low = churn;
      } else {
        high = churn;
      }
    }
    return low;
  }

  /** Says what the estimates rest on. */
  public String basis() {
    return saved.rebuild.runs() + saved.update.runs() == 0
        ? "by a first guess"
        : "as estimated from %d full and %d incremental runs"
            .formatted(saved.rebuild.runs(), saved.update.runs());
  }

  /** Says what has been learned. */
  public String describe() {
    return String.format(
        Locale.ROOT,
        "A full run spends %.0f%% of its time in the maps, and is cheaper once %.0f%% of the"
            + " records are wholly rewritten (%s).",
        100 / (1 + fullRun()),
        100 * crossover(),
        basis());
  }

  private double fullRun() {
    return saved.rebuild.orElse(1);
  }

  /**
   * The guess puts the crossover at {@link #FIRST_CROSSOVER}, if the maps are half of a full run.
   */
  private double update() {
    double rewritten = 2 * FIRST_CROSSOVER;
    double guess = (2 - rewritten) / Math.pow(rewritten, ECONOMY_OF_SCALE);
    return saved.update.orElse(guess * fullRun());
  }

  /** Returns what the work asks of the later stages, in bytes for each unit of {@link #update}. */
  private double load(MapWork work) {
    return largerSide(work).bytes() * Math.pow(shareOfRows(work), ECONOMY_OF_SCALE);
  }

  private InputVolume largerSide(MapWork work) {
    InputVolume after = work.appliedTo(kept());
    return after.rows() > kept().rows() ? after : kept();
  }

  /** The processor time of one run's maps, and of all the stages after them. */
  public record RunTiming(double mapS, double reduceS, int mapTasks) {
    private static final double LEAST_S = 2;
    private static final double LEAST_TASK_S = 0.25;

    /** A short run, or one of short tasks, measures the JIT compiler and the opening of files. */
    boolean isRepresentative() {
      return mapS > 0 && mapS + reduceS >= Math.max(LEAST_S, LEAST_TASK_S * mapTasks);
    }

    /**
     * Returns what the maps cost, as a multiple of the later stages; or zero, if that is unknown.
     */
    public double mapsOverLaterStages() {
      return isRepresentative() && reduceS > 0 ? mapS / reduceS : 0;
    }

    /** Returns what the later stages cost, given that the maps cost {@code mappedBytes}. */
    double reduceCost(long mappedBytes) {
      return mappedBytes * reduceS / mapS;
    }
  }
}
