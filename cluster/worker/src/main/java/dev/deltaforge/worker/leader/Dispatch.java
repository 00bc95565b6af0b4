package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The messages that start some attempts of a stage: their orders, and for each piece that is not
 * where it will be read, an order to pass it on. For the workflow's thread.
 */
final class Dispatch {
  /** More orders take too long to encode in turn. */
  private static final int MOST_IN_TURN = 32;

  /** {@code relays} has the groups whose pieces should come from their second place. */
  private record Sender(int attempt, BitSet reached, Winner winner, BitSet relays) {}

  private final WorkerWorkflow workflow;
  private final Stage<?> stage;
  private final IntFunction<Optional<Connection>> hostOf;
  private final Map<Connection, List<Messages.Order>> orders = new LinkedHashMap<>();
  private final Map<Connection, List<Messages.Delivery>> deliveries = new LinkedHashMap<>();

  private final List<Connection> newcomers = new ArrayList<>();
  private final Map<Connection, Integer> ranks = new HashMap<>();

  // Most rounds start nothing, so these are made on demand.
  private Grid grid;
  private List<Sender> senders;

  Dispatch(WorkerWorkflow workflow, Stage<?> stage, IntFunction<Optional<Connection>> hostOf) {
    this.workflow = workflow;
    this.stage = stage;
    this.hostOf = hostOf;
  }

  /** Returns where an attempt of a shard's task is to push its pieces. The partner may be null. */
  Routes<Connection> routes(int shard, Connection worker, Connection partner) {
    if (stage.sendsTo().isEmpty()) {
      return Routes.none(workflow.shards);
    } else if (grid == null) {
      List<Connection> hosts =
          IntStream.range(0, workflow.shards)
              .mapToObj(hostOf)
              .map(it -> it.orElse(worker))
              .toList();
      hosts.forEach(this::use);
      grid = new Grid(workflow.crew, hosts);
    }
    Optional.ofNullable(partner).ifPresent(this::use);
    return grid.routes(shard, worker, partner);
  }

  /** Returns the stage's relays, if these attempts send over a grid. */
  Optional<Relays> relays() {
    return Optional.ofNullable(grid)
        .filter(Grid::hasTwoHops)
        .map(it -> new Relays(workflow.id, stage, it));
  }

  /**
   * Has pieces come from elsewhere if they can, as a worker that is being overtaken may be frozen.
   */
  void doubt(Connection worker) {
    ranks.put(worker, Math.min(1, rank(worker)));
  }

  void add(Try attempt, boolean isRetry) {
    use(attempt.worker);
    attempt.worker.standing().began(workflow.id, attempt.number);
    var order =
        new Messages.Order(
            attempt.number,
            isRetry,
            attempt.isShadow,
            attempt.task,
            gatherInbox(attempt),
            attempt.task.hasExternalEffects() && !workflow.crew.isAlone(),
            attempt.mapping == null
                ? null
                : workflow
                    .crew
                    .deaths()
                    .orElseThrow()
                    .receive(new MapAttempts.Begins(attempt.mapping)),
            attempt.routes.map(Connection::address));
    orders.computeIfAbsent(attempt.worker, first -> new ArrayList<>()).add(order);
  }

  void send() {
    Messages.Work work = workflow.workFor(stage);
    deliveries.forEach(
        (holder, list) ->
            holder.link().send(new Messages.Forward(workflow.id, stage.number(), list)));
    (orders.size() > MOST_IN_TURN ? orders.entrySet().parallelStream() : orders.entrySet().stream())
        .forEach(
            it ->
                it.getKey()
                    .link()
                    .send(new Messages.Launch(workflow.id, work, stage.number(), it.getValue())));
    // A worker keeps pieces for long only if its leader has begun their workflow there.
    newcomers.stream()
        .filter(it -> !orders.containsKey(it))
        .forEach(
            it ->
                it.link().send(new Messages.Launch(workflow.id, work, stage.number(), List.of())));
  }

  private void use(Connection worker) {
    if (workflow.use(worker)) {
      newcomers.add(worker);
    }
  }

  /** Sees to it that an attempt gets its pieces, and returns the attempts that made them. */
  private BitSet gatherInbox(Try attempt) {
    int shard = attempt.task.shard();
    BitSet all = new BitSet();
    Map<Connection, BitSet> byHolder = new HashMap<>();
    for (Sender sender : senders()) {
      if (sender.reached.get(shard)) {
        all.set(sender.attempt);
        if (!isOnItsWay(sender, shard, attempt.worker)) {
          Connection holder = holderOf(sender.winner, sender.winner.routes().placeOf(shard));
          if (rank(holder) > 0) {
            byHolder.computeIfAbsent(holder, first -> new BitSet()).set(sender.attempt);
          } else {
            attempt.repairIn(workflow, stage).add(sender.attempt);
          }
        }
      }
    }
    byHolder.forEach(
        (holder, due) ->
            deliveries
                .computeIfAbsent(holder, first -> new ArrayList<>())
                .add(new Messages.Delivery(shard, due, attempt.worker.address())));
    return all;
  }

  /** A relay that has been told to pass a piece on may have died or frozen before it did. */
  private static boolean isOnItsWay(Sender sender, int shard, Connection reader) {
    Routes<Connection> routes = sender.winner.routes();
    return (sender.winner.wasRelayed(shard, reader) && sender.relays.get(routes.groupOf(shard)))
        || sender.winner.maker() == reader
        || routes.placeOf(shard) == reader;
  }

  private Connection holderOf(Winner winner, Connection place) {
    return rank(place) >= rank(winner.maker()) ? place : winner.maker();
  }

  /** One that is unfit may be frozen, which would take a second to show. Takes null too. */
  private int rank(Connection holder) {
    return holder == null
        ? 0
        : ranks.computeIfAbsent(holder, it -> !it.answers() ? 0 : it.isFit() ? 2 : 1);
  }

  private BitSet soundRelaysOf(Winner winner) {
    BitSet sound = new BitSet();
    List<Connection> places = winner.routes().places();
    int least = Math.max(1, rank(winner.maker()));
    for (int group = 0; group < places.size(); group++) {
      sound.set(group, rank(places.get(group)) >= least);
    }
    return sound;
  }

  private List<Sender> senders() {
    if (senders == null) {
      senders = new ArrayList<>();
      for (Winner winner : workflow.winners.values()) {
        BitSet reached = winner.done().reached().get(stage.number());
        if (reached != null) {
          senders.add(new Sender(winner.done().attempt(), reached, winner, soundRelaysOf(winner)));
        }
      }
    }
    return senders;
  }
}
