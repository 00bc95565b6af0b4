package dev.deltaforge.worker.task;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.store.cache.CachedFiles;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Link;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.slf4j.LoggerFactory;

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
  private final Map<Link, Long> termsOfLeaders = new ConcurrentHashMap<>();
  private final AtomicInteger openWorkflows = new AtomicInteger();
  private volatile Messages.Retires retires;

  /** Makes one whose process has no other tasks. */
  public Worker(
      TaskHost host,
      Storage storage,
      byte[] secret,
      BiConsumer<Link, Link.Question> otherQuestions) {
    this(host, new CacheWarmer(host::cachedFiles, () -> false), storage, secret, otherQuestions);
  }

  /** Takes over the host and the warmer. {@code otherQuestions} must not wait. */
  public Worker(
      TaskHost host,
      CacheWarmer warmer,
      Storage storage,
      byte[] secret,
      BiConsumer<Link, Link.Question> otherQuestions) {
    this.host = host;
    this.storage = storage;
    this.otherQuestions = otherQuestions;
    exchange = new Exchange(host::newSpool, secret);
    this.warmer = warmer;
  }

  /** Returns the receiver for one more link. */
  public Link.Receiver newSession() {
    return new Session();
  }

  /** Asks its leaders to replace it. */
  public void retire(String reason) {
    retires = new Messages.Retires(reason);
    termsOfLeaders.keySet().forEach(link -> link.send(retires));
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

  /** A leader that has been replaced need not know that, and must keep no thread and no permit. */
  private synchronized void follow(Link leader, long term) {
    termsOfLeaders.put(leader, term);
    long highest = Collections.max(termsOfLeaders.values());
    termsOfLeaders.forEach(
        (link, its) -> {
          if (its < highest) {
            link.close();
          }
        });
    if (retires != null) {
      leader.send(retires);
    }
  }

  /** What one link has begun. Confined to that link's reading thread. */
  private final class Session implements Link.Receiver {
    private final Map<Long, HostedWorkflow> workflows = new HashMap<>();

    @Override
    public void receive(Link from, Object message) {
      if (from.isClosed()) {
        return;
      }

      if (message instanceof Messages.Parcel parcel) {
        exchange.receive(parcel);
      } else if (message instanceof Messages.Leads leads) {
        follow(from, leads.term());
      } else if (message instanceof Messages.Forward order) {
        exchange.forward(order);
      } else if (message instanceof Messages.Relay order) {
        exchange.relay(order);
      } else if (message instanceof Messages.Launch launch) {
        workflows.computeIfAbsent(launch.channel(), id -> begin(launch, from)).launch(launch);
      } else if (message instanceof Messages.Stop stop) {
        Optional.ofNullable(workflows.get(stop.channel()))
            .ifPresent(it -> it.stop(stop.attempts(), stop.haveLost()));
      } else if (message instanceof Messages.End end) {
        end(end.channel(), from);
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
      Long term = termsOfLeaders.remove(link);
      if (!workflows.isEmpty() && term != null && term > 0) {
        LoggerFactory.getLogger(Worker.class)
            .warn("The link to the leader of term {} ended amid its work: {}", term, link.ending());
      }
      List.copyOf(workflows.keySet()).forEach(id -> end(id, link));
    }

    private HostedWorkflow begin(Messages.Launch launch, Link leader) {
      warmer.taskStarted();
      if (host.cachedFiles() instanceof CachedFiles cache) {
        fetches.execute(cache::shrinkIfDiskIsFull);
      }
      var workflow =
          new HostedWorkflow(launch.channel(), launch.work(), host, storage, exchange, leader);
      openWorkflows.incrementAndGet();
      return workflow;
    }

    private void end(long id, Link leader) {
      HostedWorkflow workflow = workflows.remove(id);
      if (workflow != null) {
        workflow.stopAll();
        warmer.taskEnded();
        openWorkflows.decrementAndGet();
      }
      exchange.drop(id, leader);
    }
  }
}
