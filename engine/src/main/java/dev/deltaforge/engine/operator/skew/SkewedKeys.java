package dev.deltaforge.engine.operator.skew;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.Coordinator;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.operator.Operator;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.StateEdit.Addition;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Partitions;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps the list of a step's keys that have values saved outside their owning partition. Tasks
 * {@link #count} such values, and the sums are committed with the state that they describe. In the
 * next run each sender gets the keys' sorted hashes, for its {@link Router}. All steps share one
 * note, whose stored name is "spread keys".
 */
public final class SkewedKeys implements Coordinator<long[], SkewedKeys.Growth> {
  private static final Note<List<Entry>> NOTE =
      new Note<>("spread keys", Codec.of(Entry.class).list());

  /** By operator. All of a stage's tasks share an array, so that it is serialized once. */
  private final Map<String, long[]> hashes = new HashMap<>();

  private final List<Entry> reported = new ArrayList<>();
  private final State base;

  /** A key by its hash, and as a person would write it. */
  public record Key(long hash, String text) implements Serializable {}

  /** How many values one operator has saved for one key. */
  public record Entry(String operator, Key key, long values) {}

  /** By key, how many more values one task has saved outside the owning partition. */
  public record Growth(Map<Key, Long> values) implements Serializable {}

  public SkewedKeys(Context run) {
    this.base = run.base();
  }

  /** In a task: notes that the group's key has so many more values outside the owning partition. */
  public static void count(OperatorContext context, GroupCursor group, long values) {
    if (context.reported() == null) {
      context.report(new Growth(new HashMap<>()));
    }
    Key key = new Key(Partitions.hash(group.key().bytes(), group.key().length()), group.keyText());
    ((Growth) context.reported()).values().merge(key, values, Long::sum);
  }

  /** As {@link Operator#hotKeysIn}. */
  public static List<Operator.HotKey> listedIn(State state, String operator) {
    return entriesOf(state, operator).stream()
        .map(entry -> new Operator.HotKey(entry.key().text(), entry.values()))
        .toList();
  }

  /** Returns the keys of all operators, as a person would write them. */
  public static List<String> textsIn(State state) {
    return NOTE.readFrom(state).orElse(List.of()).stream().map(it -> it.key().text()).toList();
  }

  /** As {@link Operator#copyNotes}. */
  public static void copy(State from, StateEdit to, String operator) {
    add(entriesOf(from, operator), to);
  }

  @Override
  public boolean configuresSenders() {
    return true;
  }

  @Override
  public long[] configFor(Operator operator, int shard, boolean full) {
    if (full) {
      return null;
    }
    long[] listed = hashes.computeIfAbsent(operator.name(), this::hashesOf);
    return listed.length == 0 ? null : listed;
  }

  @Override
  public void accept(Operator operator, List<Addition> written, Growth growth) {
    if (growth != null) {
      growth.values().forEach((key, more) -> reported.add(new Entry(operator.name(), key, more)));
    }
  }

  @Override
  public void applyTo(StateEdit next) {
    add(reported, next);
  }

  private long[] hashesOf(String operator) {
    return entriesOf(base, operator).stream().mapToLong(it -> it.key().hash()).sorted().toArray();
  }

  private static List<Entry> entriesOf(State state, String operator) {
    return NOTE.readFrom(state).orElse(List.of()).stream()
        .filter(entry -> entry.operator().equals(operator))
        .toList();
  }

  /** Adds to the counts. A key whose last spread value has gone is cold again. */
  private static void add(List<Entry> more, StateEdit state) {
    Map<String, Map<Key, Long>> counts = new HashMap<>();
    for (List<Entry> entries : List.of(state.read(NOTE).orElse(List.of()), more)) {
      for (Entry entry : entries) {
        counts
            .computeIfAbsent(entry.operator(), name -> new HashMap<>())
            .merge(entry.key(), entry.values(), Long::sum);
      }
    }
    List<Entry> sums = new ArrayList<>();
    counts.forEach((name, keys) -> keys.forEach((key, sum) -> sums.add(new Entry(name, key, sum))));
    sums.removeIf(entry -> entry.values() == 0);
    state.save(NOTE, sums);
  }

  /**
   * Decides for one sender whether a row for an ordered or mergeable reducer goes straight to its
   * key's owning partition, or is spread over all partitions by the skew path.
   *
   * <p>Invariant: once a row of a key has been spread, in an earlier run or by this sender, all
   * later rows of that key are spread too, even if {@link HotKeyDetector} no longer finds it
   * frequent. A retraction can be forwarded to the owner if its addition went there, but never the
   * other way. So it meets its addition, provided that the last version had that row or that this
   * sender has sent it before.
   */
  public static final class Router {
    private final HotKeyDetector hot;

    /** The sorted hashes of the spread keys. Other tasks may share the array, so it is replaced. */
    private long[] spread;

    /** {@code channel} is that of the partial aggregate. */
    public Router(OperatorContext context, int channel, int mostPartials) {
      this.hot = new HotKeyDetector(context, mostPartials);
      this.spread =
          Objects.requireNonNullElse(context.configOf(channel, long[].class), new long[0]);
    }

    /** As {@link HotKeyDetector#route}. */
    public boolean route(RowWriter row, int keyEnd) {
      long hash = Partitions.hash(row.bytes(), keyEnd);
      boolean isHot = hot.routeByHash(row, hash);
      int found = Arrays.binarySearch(spread, hash);
      if (isHot && found < 0) {
        insert(hash, -found - 1);
      }
      return isHot || found >= 0;
    }

    private void insert(long hash, int index) {
      long[] more = Arrays.copyOf(spread, spread.length + 1);
      System.arraycopy(spread, index, more, index + 1, spread.length - index);
      more[index] = hash;
      spread = more;
    }
  }
}
