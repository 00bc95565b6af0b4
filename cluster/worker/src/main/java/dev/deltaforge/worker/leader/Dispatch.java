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

  private final WorkerWorkflow workflow;
  private final Stage<?> stage;
  private final IntFunction<Optional<Connection>> hostOf;
  private final Map<Connection, List<Messages.Order>> orders = new LinkedHashMap<>();
  private final Map<Connection, List<Messages.Delivery>> deliveries = new LinkedHashMap<>();

  private final Map<Connection, Integer> ranks = new HashMap<>();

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
            attempt.task,
            gatherInbox(attempt),
            attempt.task.hasExternalEffects() && !workflow.isAlone(),
            attempt.mapping == null
                ? null
                : workflow.deaths.receive(new MapAttempts.Begins(attempt.mapping)),
            attempt.routes.map(Connection::address));
    // A worker's own tasks come first, so a shadow has as long as its absence costs the stage.
    List<Messages.Order> queue = orders.computeIfAbsent(attempt.worker, first -> new ArrayList<>());
    boolean isOwn = workflow.crew.pair(attempt.task.shard()).get(0) == attempt.worker;
    queue.add(isOwn && !workflow.isAlone() ? 0 : queue.size(), order);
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
    Map<Connection, BitSet> byHolder = new HashMap<>();
    for (Sender sender : senders()) {
      if (!sender.reached.get(shard)) {
        continue;
      }
      all.set(sender.attempt);
      Connection maker = sender.winner.maker();
      Connection place = sender.winner.routes().placeOf(shard);
      if (maker == attempt.worker || place == attempt.worker) {
        continue;
      }

      Connection holder = rank(place) >= rank(maker) ? place : maker;
      if (rank(holder) == 0) {
        attempt.repairIn(workflow, stage).add(sender.attempt);
      } else {
        byHolder.computeIfAbsent(holder, first -> new BitSet()).set(sender.attempt);
      }
    }

    byHolder.forEach(
        (holder, held) ->
            deliveries
                .computeIfAbsent(holder, first -> new ArrayList<>())
                .add(new Messages.Delivery(shard, held, attempt.worker.address())));
    return all;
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
    }
    return senders;
  }
}
