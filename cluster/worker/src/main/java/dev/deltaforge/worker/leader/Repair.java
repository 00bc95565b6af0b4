package dev.deltaforge.worker.leader;

import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Brings an attempt the pieces that it lacks, from any worker that holds them. They pass through
 * the leader, so that a broken link between two workers stops nothing.
 */
record Repair(WorkerWorkflow workflow, int stage, Try attempt) {
  /** A holder that is silent may only be collecting garbage, and a new start costs more. */
  private static final Duration FOR_A_SILENT_HOLDER = Duration.ofSeconds(2);

  /** A holder's answer, which has no pieces if it has failed. */
  record Fetched(Try attempt, Connection holder, Messages.Parcel parcel) {}

  /** Asks for what can be asked for now. Returns false if some piece is out of reach. */
  boolean advance() {
    Map<Connection, BitSet> questions = new HashMap<>();
    boolean isPatient =
        System.nanoTime() - attempt.lackingSinceNanos < FOR_A_SILENT_HOLDER.toNanos();
    for (Map.Entry<Integer, List<Connection>> piece : attempt.lacking.entrySet()) {
      List<Connection> asked = piece.getValue();
      List<Connection> awaited = asked.stream().filter(attempt.fetchingFrom::contains).toList();
      if (awaited.stream().anyMatch(Connection::answers)) {
        continue;
      }

      WorkerWorkflow.Winner sender = workflow.winners.get(piece.getKey());
      List<Connection> holders =
          Stream.of(sender.maker(), sender.secondPlace().apply(attempt.task.shard()))
              .filter(
                  it ->
                      it != null
                          && it != attempt.worker
                          && !it.link().isClosed()
                          && !asked.contains(it))
              .toList();
      Optional<Connection> holder = holders.stream().filter(Connection::answers).findFirst();
      if (holder.isPresent()) {
        asked.add(holder.get());
        questions.computeIfAbsent(holder.get(), first -> new BitSet()).set(piece.getKey());
      } else if (!isPatient || (holders.isEmpty() && awaited.isEmpty())) {
        return false;
      }
    }

    questions.forEach(this::ask);
    return true;
  }

  static void deliver(Fetched fetched) {
    Try attempt = fetched.attempt();
    attempt.fetchingFrom.remove(fetched.holder());
    fetched.parcel().pieces().forEach(piece -> attempt.lacking.remove(piece.attempt()));
    attempt.worker.link().send(fetched.parcel());
  }

  private void ask(Connection holder, BitSet senders) {
    attempt.fetchingFrom.add(holder);
    var unused =
        holder
            .link()
            .ask(new Messages.Fetch(workflow.id, stage, attempt.task.shard(), senders))
            .exceptionally(failure -> new Messages.Parcel(workflow.id, List.of()))
            .thenAccept(
                parcel -> workflow.post(new Fetched(attempt, holder, (Messages.Parcel) parcel)));
  }
}
