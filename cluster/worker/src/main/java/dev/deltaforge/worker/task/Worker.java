package dev.deltaforge.worker.task;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Runs tasks for whichever leaders connect. It holds only copies and decides nothing, so it may end
 * at any moment. All that a leader has begun ends with that leader's link. Thread-safe.
 */
public final class Worker implements AutoCloseable {
  private final TaskHost host;
  private final Storage storage;
  private final BiConsumer<Link, Link.Question> otherQuestions;
  private final Set<Link> leaders = ConcurrentHashMap.newKeySet();
  private volatile Messages.Retires retires;

  /** Takes over the host. {@code otherQuestions} must not wait. */
  public Worker(TaskHost host, Storage storage, BiConsumer<Link, Link.Question> otherQuestions) {
    this.host = host;
    this.storage = storage;
    this.otherQuestions = otherQuestions;
  }

  /** Returns the receiver for one more link. */
  public Link.Receiver newSession() {
    return new Session();
  }

  /** Asks its leaders to replace it. */
  public void retire(String reason) {
    retires = new Messages.Retires(reason);
    leaders.forEach(link -> link.send(retires));
  }

  @Override
  public void close() {
    host.close();
  }

  /** What one link has begun. Confined to that link's reading thread. */
  private final class Session implements Link.Receiver {
    private final Map<Long, HostedWorkflow> workflows = new HashMap<>();

    @Override
    public void receive(Link from, Object message) {
      if (leaders.add(from) && retires != null) {
        from.send(retires);
      }

      if (message instanceof Messages.Launch launch) {
        workflows
            .computeIfAbsent(
                launch.channel(), id -> new HostedWorkflow(id, launch.work(), host, storage, from))
            .launch(launch);
      } else if (message instanceof Messages.Stop stop) {
        Optional.ofNullable(workflows.get(stop.channel()))
            .ifPresent(it -> it.stop(stop.attempts()));
      } else if (message instanceof Messages.End end) {
        Optional.ofNullable(workflows.remove(end.channel())).ifPresent(HostedWorkflow::close);
      } else {
        otherQuestions.accept(from, (Link.Question) message);
      }
    }

    @Override
    public void closed(Link link) {
      leaders.remove(link);
      workflows.values().forEach(HostedWorkflow::close);
    }
  }
}
