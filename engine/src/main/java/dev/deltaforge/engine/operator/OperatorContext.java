package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.shuffle.RowList;
import dev.deltaforge.engine.shuffle.ShuffleWriter;
import dev.deltaforge.engine.shuffle.SpooledRows;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** One operator's work in one task: what it may read, write and send, and its statistics. */
public final class OperatorContext {
  private final String operator;
  private final int ownChannel;
  private final ShardInput shardInput;
  private final SegmentReader reader;
  private final TaskFiles files;
  private final Spool spool;
  private final long memoryBytes;
  private final Map<String, SetWriter> writers = new HashMap<>();
  private final OperatorStats stats = new OperatorStats();
  private final RowReader in = new RowReader();
  private final TaskMonitor monitor = TaskMonitor.current();
  private final Supplier<long[]> channelIds;
  private final List<Runnable> waiting = new ArrayList<>();
  private BackfillScope scope = BackfillScope.ALL;
  private Supplier<Optional<FreshCopy>> freshCopies = Optional::empty;
  private BooleanSupplier mayCall = () -> true;
  private boolean triesLaterMaps;
  private RowOutput output;
  private long source;
  private Serializable reported;
  private IntConsumer afterKey = partition -> {};
  private Map<Object, Sink<?>> opening;

  public OperatorContext(
      String operator,
      int ownChannel,
      ShardInput shardInput,
      SegmentReader reader,
      TaskFiles files,
      ShuffleWriter shuffle,
      Spool spool,
      long memoryBytes,
      Supplier<long[]> channelIds) {
    this.channelIds = channelIds;
    this.operator = operator;
    this.ownChannel = ownChannel;
    this.shardInput = shardInput;
    this.reader = reader;
    this.files = files;
    this.output =
        new RowOutput() {
          @Override
          public void send(int channel, int via, RowWriter row, long weight) {
            shuffle.add(via, row.bytes(), row.length(), weight);
            stats.rowsOut++;
          }

          @Override
          public void send(RowList list) {
            shuffle.add(list);
            stats.rowsOut += list.count();
          }
        };
    this.spool = spool;
    this.memoryBytes = memoryBytes;
  }

  /** The same operator, in classes of the job's that have run nothing but its {@code define}. */
  public record FreshCopy(Operator operator, ClassLoader loader) {}

  /** Says how to make a {@link #freshCopy}, and returns this context. */
  public OperatorContext withFreshCopies(Supplier<Optional<FreshCopy>> copies) {
    freshCopies = copies;
    return this;
  }

  /**
   * Has the maps that follow saved rows run here too, to no effect. Call it before opening sinks.
   */
  public void tryLaterMaps() {
    triesLaterMaps = true;
  }

  public boolean triesLaterMaps() {
    return triesLaterMaps;
  }

  public OperatorContext withCallPermit(BooleanSupplier permit) {
    mayCall = permit;
    return this;
  }

  /** As {@link dev.deltaforge.engine.task.TaskContext#mayCall}. */
  public boolean mayCall() {
    return mayCall.getAsBoolean();
  }

  /** Loads the job once more. Returns nothing if it came from no jars. */
  public Optional<FreshCopy> freshCopy() {
    return freshCopies.get();
  }

  public ShardInput shardInput() {
    return shardInput;
  }

  /** Returns what the operator's {@link Coordinator} tells this task, or null. */
  public <C> C config(Class<C> type) {
    return configOf(ownChannel, type);
  }

  /** The same for an operator that it sends to, if that {@link Coordinator#configuresSenders}. */
  public <C> C configOf(int channel, Class<C> type) {
    return type.cast(shardInput.configs().get(channel));
  }

  /**
   * Tells the audit of a change to the operator's {@link Operator#auditedSets}, on top of any rows
   * that it saves as received. The digest must be taken apart from the writing that it checks.
   */
  public void declareChange(Digest change) {
    stats.declaredChange = stats.declaredChange.plus(change);
  }

  /** Tells the audit of rows that the operator received or had saved, and has left to another. */
  public void declarePassedOn(Digest rows) {
    declareChange(Digest.EMPTY.minus(rows));
  }

  /** Sets what the operator's {@link Coordinator} is told, if this attempt is accepted. */
  public void report(Serializable result) {
    reported = result;
  }

  public Serializable reported() {
    return reported;
  }

  /** Returns whether only the digests of what it writes are kept, as in a verification. */
  public boolean isDryRun() {
    return files.isDryRun();
  }

  /** As {@code Plan.channelIds}. */
  public long[] channelIds() {
    return channelIds.get();
  }

  public BackfillScope scope() {
    return scope;
  }

  /** Drops all that is sent or saved outside the scope. Call it before the operator runs. */
  public void restrictTo(BackfillScope narrower) {
    scope = narrower;
    output = narrower.filter(output);
  }

  public Thresholds thresholds() {
    return shardInput.thresholds();
  }

  public SegmentReader reader() {
    return reader;
  }

  /** Copies the rest of {@code rows}, to memory or to disk, so that they can be read again. */
  public SpooledRows spool(Cursor rows) {
    return SpooledRows.of(rows, spool, thresholds().spills().blockBytes());
  }

  /** Returns how much of the heap its task may fill. */
  public long memoryBytes() {
    return memoryBytes;
  }

  public OperatorStats stats() {
    return stats;
  }

  /** Runs {@code work} for each of the group's keys, as {@link #withKey} does. */
  public void forEachKey(GroupCursor group, Runnable work) {
    while (group.nextKey()) {
      withKey(group, work);
    }
  }

  /**
   * Runs {@code work} for the group's current key, which counts as a {@link #nextSource new
   * source}.
   */
  public void withKey(GroupCursor group, Runnable work) {
    monitor.check();
    nextSource();
    group.withKey(operator, work);
    afterKey.accept(Partitions.of(group.key().bytes()));
  }

  /**
   * Has {@code listener} told each finished key's partition. No code of the job's is then running.
   */
  public void afterEachKey(IntConsumer listener) {
    afterKey = listener;
  }

  /**
   * Notes that the next rows come from another record or key. A key is hot sooner if many such
   * sources send it rows.
   */
  public void nextSource() {
    source++;
  }

  public long source() {
    return source;
  }

  /** Returns a new cursor on the set as it was before the run. */
  public ZSetCursor saved(String set) {
    return reader.set(shardInput.saved().getOrDefault(set, List.of()));
  }

  /** Returns the writer of this run's change to the set. */
  public SetWriter changes(String set) {
    return scope.keeps(set) ? SetWriter.DISCARDING : writers.computeIfAbsent(set, files::writer);
  }

  /** Returns the task's new files, for what is not a row of a set. */
  public TaskFiles files() {
    return files;
  }

  /** Puts the row in the partition that its bytes before {@code end} hash to. */
  public void route(RowWriter row, int end) {
    Partitions.route(row.bytes(), end, shardInput.shards().partitions());
  }

  /** Returns where a row's leading fields end. */
  public int endOf(Shape leadingFields, RowWriter row) {
    leadingFields.skip(in.reset(row.bytes(), Partitions.PREFIX));
    return in.position();
  }

  /** Sends a routed row. */
  public void send(int channel, RowWriter row, long weight) {
    send(channel, channel, row, weight);
  }

  /** Sends a routed row that is meant for one channel, and may go by way of another. */
  public void send(int channel, int via, RowWriter row, long weight) {
    output.send(channel, via, row, weight);
  }

  /** Notes that a sink holds rows back, which {@code send} passes on in {@link #sendWaiting}. */
  public void sendLater(Runnable send) {
    waiting.add(send);
  }

  /** Sends the rows that sinks hold back. Call it before asking what has been sent. */
  public void sendWaiting() {
    while (!waiting.isEmpty()) {
      waiting.remove(waiting.size() - 1).run();
    }
  }

  /** Returns where sent rows currently go. */
  public RowOutput output() {
    return output;
  }

  /** Redirects all rows that are sent from now on. */
  public void divertTo(RowOutput other) {
    output = other;
  }

  /** Ends the writers, and returns their segments by set. */
  public Map<String, List<Segment>> finish() {
    sendWaiting();
    Map<String, List<Segment>> written = new HashMap<>();
    writers.forEach((set, writer) -> written.put(set, writer.finish()));
    written.forEach((set, segments) -> stats.written.put(set, Segment.digestOf(segments)));
    return written;
  }

  /** Empties {@code row}, and reserves its first bytes for the partition. */
  public static RowWriter begin(RowWriter row) {
    row.truncate(0).writeFixed(0, Partitions.PREFIX);
    return row;
  }

  /**
   * Opens a sink, or returns the one that the same key gave while the outermost sink was being
   * opened. A later call gets new ones, as a sink that has failed stays so.
   */
  @SuppressWarnings("unchecked") // A key always stands for sinks of one type.
  public <T> Sink<T> openOnce(Object key, Supplier<Sink<T>> open) {
    boolean isOutermost = opening == null;
    if (isOutermost) {
      opening = new IdentityHashMap<>();
    }
    try {
      if (!opening.containsKey(key)) {
        opening.put(key, open.get());
      }
      return (Sink<T>) opening.get(key);
    } finally {
      if (isOutermost) {
        opening = null;
      }
    }
  }
}
