package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.operator.CallbackGuard;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.operator.topk.TopKFilter;
import dev.deltaforge.engine.watch.TaskMonitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Where the rows of one node go: on through maps, and in the end into channels. */
final class Flow<T> implements Sink.Factory<T> {
  private final List<Branch<T>> consumers = new ArrayList<>();
  private final List<Flow<?>> onward = new ArrayList<>();
  private final Set<Integer> direct = new TreeSet<>();
  private final List<TopKFilter<T>> topKFilters = new ArrayList<>();

  private boolean servesTopKFilters;
  private boolean carriesAttempts;

  /** {@code gatedMap} opens a map with a gate for its results. */
  private record Branch<T>(
      Sink.Factory<T> consumer,
      Flow<?> next,
      Optional<BiFunction<OperatorContext, Predicate<Object>, Sink<T>>> gatedMap,
      Optional<Sink.Factory<T>> mapsOnly) {}

  static Flow<?> straightTo(int... channels) {
    Flow<?> flow = new Flow<>();
    Arrays.stream(channels).forEach(flow.direct::add);
    return flow;
  }

  /** Returns a flow that reaches all that this one does, and these channels. */
  Flow<?> andStraightTo(int... channels) {
    Flow<?> both = straightTo(channels);
    both.onward.add(this);
    return both;
  }

  /** Adds a consumer that passes rows on to another flow. */
  void into(Sink.Factory<T> consumer, Flow<?> next) {
    add(
        new Branch<>(
            consumer,
            next,
            Optional.empty(),
            consumer instanceof Flow<T> same ? Optional.of(same::openMapsOnly) : Optional.empty()));
  }

  /**
   * Adds the step that saves these rows, and passes them on as {@code saved} in a later stage. In a
   * {@linkplain OperatorContext#triesLaterMaps trial}, the maps that follow it run here too.
   */
  void intoSaved(Codec<T> codec, int channel, Flow<T> saved) {
    Sink.Factory<T> write = ChannelSinks.whole(codec, channel);
    Sink.Factory<T> trial =
        context -> {
          Sink<T> later = saved.openMapsOnly(context);
          RowWriter bytes = new RowWriter();
          return (row, weight) -> {
            codec.write(bytes.truncate(0), row);
            later.acceptNew(() -> codec.read(new RowReader().reset(bytes.bytes(), 0)), weight);
          };
        };
    Sink.Factory<T> both =
        context -> {
          Sink<T> first = write.open(context);
          if (!context.triesLaterMaps()) {
            return first;
          }
          Sink<T> second = trial.open(context);
          return (row, weight) -> {
            first.accept(row, weight);
            second.accept(row, weight);
          };
        };
    add(new Branch<>(both, straightTo(channel), Optional.empty(), Optional.of(trial)));
  }

  private void add(Branch<T> branch) {
    consumers.add(branch);
    onward.add(branch.next());
  }

  /** Adds one of the job's maps, whose results go to another flow. */
  <R> void throughMap(Node.FlatMap<T, R> map, Flow<R> next) {
    next.carriesAttempts = (Object) map.function() instanceof Node.Attempt.Maker;
    add(
        new Branch<T>(
            context -> mapInto(map, next, next.open(context)),
            next,
            next.carriesAttempts
                ? Optional.empty()
                : Optional.of(
                    (context, gate) -> mapInto(map, next, behind(gate, next.open(context)))),
            Optional.of(context -> mapInto(map, next, next.openMapsOnly(context)))));
  }

  private static <R> Sink<R> behind(Predicate<Object> gate, Sink<R> results) {
    if (results.lanes().size() > 1) {
      return results;
    }
    return (row, weight) -> {
      if (gate.test(row)) {
        results.accept(row, weight);
      }
    };
  }

  private static <T, R> Sink<T> mapInto(Node.FlatMap<T, R> map, Flow<R> next, Sink<R> results) {
    List<Sink<T>> maps = new ArrayList<>();
    for (Sink<R> lane : results.lanes()) {
      maps.add(new MapSink<>(map, next.carriesAttempts ? notingExceptions(lane) : lane));
    }
    return Fork.divided(maps);
  }

  private static <R> Sink<R> notingExceptions(Sink<R> next) {
    TaskMonitor monitor = TaskMonitor.current();
    return (attempt, weight) -> {
      if (((Node.Attempt) attempt).threw()) {
        monitor.noteCollected();
      }
      next.accept(attempt, weight);
    };
  }

  /** Adds a consumer that sends rows to channels. */
  void into(Sink.Factory<T> consumer, int... channels) {
    into(consumer, straightTo(channels));
  }

  /**
   * Notes that its operator emits the rows in order of their key prefix, as top-k pushdown needs.
   */
  void serveTopKFilters() {
    servesTopKFilters = true;
  }

  boolean servesTopKFilters() {
    return servesTopKFilters;
  }

  /** Adds a consumer that needs only the top rows, if the flow {@link #servesTopKFilters}. */
  void intoTopKFilter(TopKFilter<T> topKFilter, Flow<?> next) {
    topKFilters.add(topKFilter);
    onward.add(next);
  }

  /** Returns a view of its top-k filters, which is complete once the plan is. */
  List<TopKFilter<T>> topKFilters() {
    return Collections.unmodifiableList(topKFilters);
  }

  /** Returns every channel that the rows can reach. */
  List<Integer> channels() {
    Set<Integer> all = new TreeSet<>();
    collect(all, new HashSet<>());
    return List.copyOf(all);
  }

  private void collect(Set<Integer> channels, Set<Flow<?>> seen) {
    if (seen.add(this)) {
      channels.addAll(direct);
      for (Flow<?> flow : onward) {
        flow.collect(channels, seen);
      }
    }
  }

  /**
   * Branches that are united again share all that follows, or n of them in a row would need 2^n
   * sinks. The graph has no cycle, so no sink is entered while it is at work.
   */
  @Override
  public Sink<T> open(OperatorContext context) {
    return context.openOnce(this, () -> connect(context));
  }

  @Override
  public Sink<T> openWithGate(OperatorContext context, Predicate<Object> gate) {
    boolean isOneMap = consumers.size() == 1 && consumers.get(0).gatedMap().isPresent();
    return isOneMap && isNeeded(consumers.get(0), context)
        ? consumers.get(0).gatedMap().orElseThrow().apply(context, gate)
        : open(context);
  }

  private static boolean isNeeded(Branch<?> branch, OperatorContext context) {
    return branch.next.leadsOn() && context.scope().needsRowsFor(branch.next::channels);
  }

  /** Returns what runs the maps that these rows would pass, and drops what those give. */
  private Sink<T> openMapsOnly(OperatorContext context) {
    return context.openOnce(consumers, () -> connectMaps(context));
  }

  private Sink<T> connectMaps(OperatorContext context) {
    List<Sink<T>> sinks = new ArrayList<>();
    for (Branch<T> branch : consumers) {
      if (branch.next.leadsOn()) {
        branch.mapsOnly.ifPresent(maps -> sinks.add(maps.open(context)));
      }
    }
    return fork(sinks);
  }

  private Sink<T> connect(OperatorContext context) {
    // This recurses for each map in a row, and a stream would take twice the stack.
    List<Sink<T>> sinks = new ArrayList<>();
    for (Branch<T> branch : consumers) {
      if (isNeeded(branch, context)) {
        sinks.add(branch.consumer.open(context));
      }
    }
    return fork(sinks);
  }

  /** Returns false for copies between modules, if top-k pushdown has taken their only consumer. */
  private boolean leadsOn() {
    Flow<?> last = this;
    while (last.direct.isEmpty() && last.onward.size() == 1) {
      last = last.onward.get(0);
    }
    return !last.direct.isEmpty() || !last.onward.isEmpty();
  }

  private Sink<T> fork(List<Sink<T>> sinks) {
    List<Sink<T>> lanes = new ArrayList<>();
    sinks.forEach(sink -> lanes.addAll(sink.lanes()));
    if (lanes.size() < 2) {
      return lanes.isEmpty() ? Sink.nowhere() : lanes.get(0);
    } else if (carriesAttempts) {
      // One sink takes the results and another the failures, so those two share nothing.
      return lanes.size() > sinks.size()
          ? Fork.divided(lanes)
          : (attempt, weight) -> lanes.forEach(lane -> lane.accept(attempt, weight));
    }
    TaskMonitor monitor = TaskMonitor.current();
    return lanes.size() <= Fork.MOST_LANES && monitor.wasRestartedFor(this::position)
        ? Fork.divided(lanes)
        : Fork.copying(lanes, () -> monitor.restartFor(this::position));
  }

  /** Returns a value that stands for this flow also after the job has been loaded again. */
  private Object position() {
    Set<Integer> channels = new HashSet<>();
    Set<Flow<?>> reached = new HashSet<>();
    collect(channels, reached);
    return List.of(channels, reached.size());
  }

  /** Runs one of the job's maps. Each row that it makes has the weight of the row it came from. */
  private static final class MapSink<S, T> implements Sink<S>, Consumer<T> {
    private final Node.FlatMap<S, T> map;
    private final Sink<T> next;
    private final CallbackGuard guard = new CallbackGuard();
    private long weight;

    MapSink(Node.FlatMap<S, T> map, Sink<T> next) {
      this.map = map;
      this.next = next;
    }

    @Override
    public void accept(S row, long rowWeight) {
      weight = rowWeight;
      try {
        call(row);
      } catch (RuntimeException e) {
        throw OperatorFailures.inMap(map.name(), e);
      }
    }

    @Override
    public void accept(T made) {
      guard.pass(made == null ? this::passNull : next, made, weight);
    }

    private void passNull(T none, long rowWeight) {
      try {
        next.accept(none, rowWeight);
      } catch (RuntimeException e) {
        throw OperatorFailures.afterNullFrom(map.name(), e);
      }
    }

    private void call(S row) {
      try {
        map.function().accept(row, this);
      } catch (Error e) {
        guard.noteError();
        throw e;
      } finally {
        guard.check();
      }
    }
  }
}
