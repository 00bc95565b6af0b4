package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.cost.MapWork;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the kept records that an incremental run maps again, to compare them with their saved
 * output hashes. That catches a job which reads a clock or a random number.
 *
 * <p>A <i>round</i> divides each input into ranges of partitions. Each run moves the first few
 * ranges on by some records, and puts them at the end of the queue. The next round starts when no
 * range is left, so every record has its turn. The queue is committed with the state.
 */
public final class SampleRotation {
  /** The sample has at most this share of the records, and of the bytes, that have changed. */
  private static final int CHANGES_A_SAMPLE = 32;

  /** A large sample is spread over this many ranges, so that it makes no task a straggler. */
  private static final int MOST_RANGES = 64;

  private static final int LEAST_RECORDS_A_RANGE = 4096;
  private static final int LEAST_RECORDS_A_SLICE = 8;

  static final Note<Saved> SAVED = new Note<>("sample", Codec.of(Saved.class));

  /** The queue, and how many records so many runs have checked since the last full run. */
  public record Saved(List<Range> queue, long runs, long checked) {}

  /**
   * An input's records from {@code from}, the start of a key, in {@code partition} to the end of
   * another.
   */
  @SuppressWarnings("ArrayRecordComponent") // Ranges are never compared.
  public record Range(String input, int partition, byte[] from, int lastPartition)
      implements Serializable {}

  /** The start of a range, for one task to check. The task checks one record whatever its size. */
  public record Slice(Range range, long mostRecords, long mostBytes) implements Serializable {}

  /** What a task did with a slice. */
  public record Checked(long records, Range rest) implements Serializable {}

  private final State base;
  private final Saved saved;
  private final Shards shards;
  private final List<Range> waiting;
  private final List<Slice> slices = new ArrayList<>();

  /** Returns the ranges that are yet to be checked. */
  public static List<Range> queueIn(State state) {
    return SAVED.readFrom(state).map(Saved::queue).orElse(List.of());
  }

  /** Plans the sample of a run that has found {@code change}. If nothing changed, it is empty. */
  public SampleRotation(State base, List<String> inputs, Shards shards, InputChange change) {
    this.base = base;
    this.shards = shards;
    saved = SAVED.readFrom(base).orElse(new Saved(List.of(), 0, 0));
    waiting = new ArrayList<>(saved.queue);
    waiting.removeIf(range -> !inputs.contains(range.input));
    if (waiting.isEmpty()) {
      inputs.forEach(this::enqueue);
    }
    long records = (change.changedRecords() + CHANGES_A_SAMPLE - 1) / CHANGES_A_SAMPLE;
    MapWork work = change.work;
    long bytes =
        Math.max(work.old().bytes(), work.mappedBytes() - work.old().bytes()) / CHANGES_A_SAMPLE;
    long count =
        Math.min(waiting.size(), (records + LEAST_RECORDS_A_SLICE - 1) / LEAST_RECORDS_A_SLICE);
    while (slices.size() < count) {
      slices.add(new Slice(waiting.remove(0), records / count, bytes / count));
    }
  }

  /**
   * Has the sample hold a record of this input, if it has any. A run that quarantines all its new
   * records would otherwise map none, and not notice that it can map none.
   */
  public void checkOneOf(String input) {
    if (slices.stream().anyMatch(it -> it.range.input.equals(input))) {
      return;
    } else if (waiting.stream().noneMatch(it -> it.input.equals(input))) {
      enqueue(input);
    }
    waiting.stream()
        .filter(it -> it.input.equals(input))
        .findFirst()
        .ifPresent(
            range -> {
              waiting.remove(range);
              slices.add(new Slice(range, 1, 0));
            });
  }

  private void enqueue(String input) {
    long records = base.digest(SetNames.records(input)).rows();
    int partitions = shards.partitions();
    long wanted = (records + LEAST_RECORDS_A_RANGE - 1) / LEAST_RECORDS_A_RANGE;
    int count = (int) Math.min(wanted, Math.min(MOST_RANGES, partitions));
    for (int i = 0; i < count; i++) {
      waiting.add(
          new Range(
              input,
              Shards.first(i, count, partitions),
              new byte[0],
              Shards.first(i + 1, count, partitions) - 1));
    }
  }

  /** Returns what a shard is to check of an input. */
  public List<Slice> slicesOf(String input, int shard) {
    return slices.stream()
        .filter(
            slice -> slice.range.input.equals(input) && shards.of(slice.range.partition) == shard)
        .toList();
  }

  /** Saves how far the tasks have come, which have reported {@code mapped}. */
  public void advance(InputChange mapped, StateEdit next) {
    List<Range> queue = new ArrayList<>(waiting);
    long records = saved.checked;
    for (Checked checked : mapped.checked) {
      records += checked.records;
      if (checked.rest.partition <= checked.rest.lastPartition) {
        queue.add(checked.rest);
      }
    }
    next.save(SAVED, new Saved(queue, saved.runs + 1, records));
  }
}
