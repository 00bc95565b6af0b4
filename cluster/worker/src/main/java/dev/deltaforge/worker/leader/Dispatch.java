package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.worker.task.MapAttempts;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Routes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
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

  private record Sender(int attempt, BitSet reached, WorkerWorkflow.Winner winner) {}

  /**
   * For each worker, the senders whose pieces for a shard it holds, and those it should pass on.
   */
  private record Whereabouts(Map<Connection, BitSet> held, Map<Connection, BitSet> toPassOn) {}

  private final WorkerWorkflow workflow;
  private final Stage<?> stage;
  private final IntFunction<Optional<Connection>> hostOf;
  private final Map<Connection, List<Messages.Order>> orders = new LinkedHashMap<>();
  private final Map<Connection, List<Messages.Delivery>> deliveries = new LinkedHashMap<>();

  private final Map<Connection, Integer> ranks = new HashMap<>();

  private final Map<List<Integer>, Whereabouts> whereaboutsByGroup = new HashMap<>();

  /** One sender's routes for each number of groups that any has. */
  private final Map<Integer, Routes<Connection>> groupings = new HashMap<>();

  // Most rounds start nothing, so these are made on demand.
  private List<Connection> hosts;
  private int groups;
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
    } else if (hosts == null) {
      hosts =
          IntStream.range(0, workflow.shards)
              .mapToObj(hostOf)
              .map(it -> it.orElse(worker))
              .toList();
      hosts.forEach(workflow::use);
      boolean isWide = new HashSet<>(hosts).size() > workflow.crew.gridAbove();
      groups = isWide ? (int) Math.ceil(Math.sqrt(hosts.size())) : hosts.size();
    }
    Optional.ofNullable(partner).ifPresent(workflow::use);
    return Routes.over(hosts, groups, shard, worker, partner);
  }

  /**
   * Has pieces come from elsewhere if they can, as a worker that is being overtaken may be frozen.
   */
  void doubt(Connection worker) {
    ranks.put(worker, Math.min(1, rank(worker)));
  }

  void add(Try attempt, boolean isRetry) {
    workflow.use(attempt.worker);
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
  }

  /** Sees to it that an attempt gets its pieces, and returns the attempts that made them. */
  private BitSet gatherInbox(Try attempt) {
    int shard = attempt.task.shard();
    BitSet all = new BitSet();
    for (Sender sender : senders()) {
      if (sender.reached.get(shard)) {
        all.set(sender.attempt);
      }
    }

    Whereabouts pieces = whereabouts(shard);
    BitSet elsewhere = (BitSet) all.clone();
    Optional.ofNullable(pieces.held.get(attempt.worker)).ifPresent(elsewhere::andNot);
    pieces.toPassOn.forEach(
        (holder, its) -> {
          if (its.intersects(elsewhere)) {
            BitSet due = (BitSet) its.clone();
            due.and(elsewhere);
            elsewhere.andNot(due);
            deliveries
                .computeIfAbsent(holder, first -> new ArrayList<>())
                .add(new Messages.Delivery(shard, due, attempt.worker.address()));
          }
        });
    elsewhere.stream().forEach(sender -> attempt.repairIn(workflow, stage).add(sender));
    return all;
  }

  /** Is the same for all shards of a group, so a stage on the grid works it out √n times. */
  private Whereabouts whereabouts(int shard) {
    List<Integer> group = groupings.values().stream().map(it -> it.groupOf(shard)).toList();
    return whereaboutsByGroup.computeIfAbsent(
        group,
        first -> {
          var pieces = new Whereabouts(new HashMap<>(), new HashMap<>());
          for (Sender sender : senders) {
            Connection maker = sender.winner.maker();
            Connection place = sender.winner.routes().placeOf(shard);
            note(pieces.held, maker, sender);
            note(pieces.held, place, sender);
            Connection holder = rank(place) >= rank(maker) ? place : maker;
            if (rank(holder) > 0) {
              note(pieces.toPassOn, holder, sender);
            }
          }
          return pieces;
        });
  }

  private static void note(Map<Connection, BitSet> byWorker, Connection worker, Sender sender) {
    byWorker.computeIfAbsent(worker, first -> new BitSet()).set(sender.attempt);
  }

  /** One that is unfit may be frozen, which would take a second to show. Takes null too. */
  private int rank(Connection holder) {
    return holder == null
        ? 0
        : ranks.computeIfAbsent(holder, it -> !it.answers() ? 0 : it.isFit() ? 2 : 1);
  }

  private List<Sender> senders() {
    if (senders == null) {
      senders = new ArrayList<>();
      workflow.winners.forEach(
          (attempt, winner) ->
              Optional.ofNullable(winner.done().reached().get(stage.number()))
                  .ifPresent(reached -> senders.add(new Sender(attempt, reached, winner))));
      senders.forEach(it -> groupings.put(it.winner.routes().places().size(), it.winner.routes()));
    }
    return senders;
  }
}
