package dev.deltaforge.worker.task;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Runs tasks for whichever leaders connect. It holds only copies and decides nothing, so it may end
 * at any moment. All that a leader has begun ends with that leader's link. Thread-safe.
 */
public final class Worker implements AutoCloseable {
  private final TaskHost host;
  private final Storage storage;
  private final BiConsumer<Link, Link.Question> otherQuestions;
  private final Exchange exchange;
  private final CacheWarmer warmer;
  private final ExecutorService fetches = Daemons.pool("fetch", 2);
  private final Set<Link> leaders = ConcurrentHashMap.newKeySet();
  private final AtomicInteger openWorkflows = new AtomicInteger();
  private volatile Messages.Retires retires;

  /** Takes over the host. {@code otherQuestions} must not wait. */
  public Worker(
      TaskHost host,
      Storage storage,
      byte[] secret,
      BiConsumer<Link, Link.Question> otherQuestions) {
    this.host = host;
    this.storage = storage;
    this.otherQuestions = otherQuestions;
    exchange = new Exchange(host::newSpool, secret);
    warmer = new CacheWarmer(host::cachedFiles);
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

  public boolean isIdle() {
    return openWorkflows.get() == 0;
  }

  @Override
  public void close() {
    host.close();
    exchange.close();
    warmer.close();
    fetches.shutdown();
  }

  /** What one link has begun. Confined to that link's reading thread. */
  private final class Session implements Link.Receiver {
    private final Map<Long, HostedWorkflow> workflows = new HashMap<>();

    @Override
    public void receive(Link from, Object message) {
      if (message instanceof Messages.Parcel parcel) {
        exchange.receive(parcel);
        return;
      } else if (leaders.add(from) && retires != null) {
        from.send(retires);
      }

      if (message instanceof Messages.Launch launch) {
        workflows.computeIfAbsent(launch.channel(), id -> begin(launch, from)).launch(launch);
      } else if (message instanceof Messages.Stop stop) {
        Optional.ofNullable(workflows.get(stop.channel()))
            .ifPresent(it -> it.stop(stop.attempts()));
      } else if (message instanceof Messages.End end) {
        end(end.channel());
      } else if (message instanceof FileList files) {
        warmer.want(files);
      } else if (((Link.Question) message).asked() instanceof Messages.Fetch fetch) {
        fetches.execute(() -> ((Link.Question) message).answer(() -> exchange.fetch(fetch)));
      } else {
        otherQuestions.accept(from, (Link.Question) message);
      }
    }

    @Override
    public void closed(Link link) {
      leaders.remove(link);
      List.copyOf(workflows.keySet()).forEach(this::end);
    }

    private HostedWorkflow begin(Messages.Launch launch, Link leader) {
      openWorkflows.incrementAndGet();
      warmer.taskStarted();
      return new HostedWorkflow(launch.channel(), launch.work(), host, storage, exchange, leader);
    }

    private void end(long id) {
      HostedWorkflow workflow = workflows.remove(id);
      if (workflow != null) {
        workflow.stopAll();
        warmer.taskEnded();
        openWorkflows.decrementAndGet();
      }
      exchange.drop(id);
    }
  }
}
