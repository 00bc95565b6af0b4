package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Brings an attempt the pieces that it lacks, from any worker that holds them. They pass through
 * the leader, a parcel at a time, so that a broken link between two workers stops nothing. For the
 * workflow's thread.
 */
final class Repair {
  /** A holder that is not heard at all for so long after a question is passed over. */
  private static final Duration FOR_AN_ANSWER = Duration.ofMillis(100);

  private static final long MOST_QUEUED_BYTES = 1 << 20;

  /** A holder's answer, which is empty if it has failed. */
  record Answer(Repair repair, Connection holder, Messages.Fetched fetched) {}

  private record Asked(long nanos, long framesHeard) {}

  private static final class Lack {
    final List<Connection> asked = new ArrayList<>();
    int nextBlock;
  }

  private final WorkerWorkflow workflow;
  private final int stage;
  private final Try attempt;
  private final Map<Integer, Lack> bySender = new HashMap<>();

  /** The workers that owe an answer. */
  private final Map<Connection, Asked> awaited = new HashMap<>();

  private long progressNanos;

  /** Whether each piece that lacks has been asked of a holder that has yet to answer. */
  private boolean hasAskedAll;

  Repair(WorkerWorkflow workflow, int stage, Try attempt) {
    this.workflow = workflow;
    this.stage = stage;
    this.attempt = attempt;
  }

  int attempt() {
    return attempt.number;
  }

  void add(int sender) {
    bySender.putIfAbsent(sender, new Lack());
    progressNanos = System.nanoTime();
    hasAskedAll = false;
  }

  /** Asks for what can be asked for now. Returns false if some piece is out of reach. */
  boolean advance() {
    if (attempt.worker.link().queuedBytes() > MOST_QUEUED_BYTES) {
      progressNanos = System.nanoTime();
      return true;
    } else if (hasAskedAll
        && awaited.keySet().stream().allMatch(it -> it.keepsUp() && !isQuiet(it))) {
      return true;
    }

    hasAskedAll = true;
    Map<Connection, List<Messages.Tail>> questions = new HashMap<>();
    Map<Connection, Boolean> isWorthAWait = new HashMap<>();
    for (Map.Entry<Integer, Lack> entry : bySender.entrySet()) {
      Lack lack = entry.getValue();
      Winner sender = workflow.winners.get(entry.getKey());
      List<Connection> holders =
          Stream.of(sender.routes().placeOf(attempt.task.shard()), sender.maker())
              .filter(it -> it != null && it != attempt.worker && !it.link().isClosed())
              .filter(it -> awaited.containsKey(it) || !lack.asked.contains(it))
              .toList();
      Optional<Connection> holder =
          holders.stream().filter(Connection::answers).min(Comparator.comparing(this::isQuiet));
      if (holders.stream().noneMatch(it -> isWorthAWait.computeIfAbsent(it, this::waitsFor))) {
        holders.forEach(workflow.crew::giveUpOn);
        return false;
      } else if (holder.isEmpty() || awaited.containsKey(holder.get())) {
        hasAskedAll &= holder.isPresent() && lack.asked.contains(holder.get());
      } else {
        lack.asked.add(holder.get());
        var piece = new Messages.Piece(entry.getKey(), stage, attempt.task.shard());
        questions
            .computeIfAbsent(holder.get(), first -> new ArrayList<>())
            .add(new Messages.Tail(piece, lack.nextBlock));
      }
    }

    questions.forEach(this::ask);
    return true;
  }

  void deliver(Connection holder, Messages.Fetched fetched) {
    awaited.remove(holder);
    hasAskedAll = false;
    for (Messages.Part part : fetched.parcel().parts()) {
      progressNanos = System.nanoTime();
      if (part.isLast()) {
        bySender.remove(part.piece().attempt());
      }
    }
    for (Messages.Tail tail : fetched.rest()) {
      Lack lack = bySender.get(tail.piece().attempt());
      if (lack != null) {
        lack.asked.remove(holder);
        lack.nextBlock = Math.max(lack.nextBlock, tail.first());
      }
    }
    attempt.worker.link().send(fetched.parcel());
  }

  private boolean waitsFor(Connection holder) {
    return workflow.waitsFor(
        holder, Math.min(holder.owedNanos(), System.nanoTime() - progressNanos));
  }

  private boolean isQuiet(Connection holder) {
    Asked asked = awaited.get(holder);
    return asked != null
        && asked.framesHeard == holder.link().framesHeard()
        && System.nanoTime() - asked.nanos > FOR_AN_ANSWER.toNanos();
  }

  private void ask(Connection holder, List<Messages.Tail> wanted) {
    awaited.put(holder, new Asked(System.nanoTime(), holder.link().framesHeard()));
    var nothing = new Messages.Fetched(Messages.Parcel.of(workflow.id, List.of()), List.of());
    var unused =
        holder
            .link()
            .ask(new Messages.Fetch(workflow.id, wanted))
            .exceptionally(failure -> nothing)
            .thenAccept(it -> workflow.post(new Answer(this, holder, (Messages.Fetched) it)));
  }
}
