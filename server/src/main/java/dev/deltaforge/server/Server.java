package dev.deltaforge.server;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.Release;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.http.Listener;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.ingest.ServerUploads;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.routes.BatchRoutes;
import dev.deltaforge.server.routes.ConnectorRoutes;
import dev.deltaforge.server.routes.ConsumerRoutes;
import dev.deltaforge.server.routes.DeploymentRoutes;
import dev.deltaforge.server.routes.FailedRunRoutes;
import dev.deltaforge.server.routes.HeadReader;
import dev.deltaforge.server.routes.LeaderRoutes;
import dev.deltaforge.server.routes.PageRoutes;
import dev.deltaforge.server.routes.QuarantineRoutes;
import dev.deltaforge.server.routes.RecoveryRoutes;
import dev.deltaforge.server.routes.RequestLimiters;
import dev.deltaforge.server.routes.StatusRoutes;
import dev.deltaforge.server.routes.TableOwners;
import dev.deltaforge.server.routes.TableRoutes;
import dev.deltaforge.server.routes.VersionRoutes;
import dev.deltaforge.server.schedule.EngineWork;
import dev.deltaforge.server.schedule.ExecutorWatchdog;
import dev.deltaforge.server.schedule.FailedRuns;
import dev.deltaforge.server.schedule.FollowerWarmer;
import dev.deltaforge.server.schedule.RepairRequester;
import dev.deltaforge.server.schedule.Scheduler;
import dev.deltaforge.server.schedule.Signal;
import dev.deltaforge.server.schedule.UnsavedRetention;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A running server. */
public final class Server implements AutoCloseable {

  /**
   * What a server works with. All but the runners stay the caller's to close.
   *
   * @param files through which readers get the store's segments, such as a cache
   * @param child parses the uploads, unless this process is to
   * @param job declares the inputs; it also makes the runs, unless the store has deployments
   * @param runners is asked once for each term as leader, or with workers for each spell of large
   *     work
   * @param smallRuns is present if resident workers may take small work
   */
  public record Backend(
      Store store,
      FileIO files,
      Ingest ingest,
      Optional<Supplier<Lease>> child,
      Supplier<JobCode> job,
      Function<ExecutorWait, Runner> runners,
      Optional<SmallRuns> smallRuns) {}

  private final Election election;
  private final HeadReader head;
  private final RepairRequester repairs;
  private final TableRoutes tables;
  private final ServerUploads uploads;
  private final List<Route> routes;
  private final Listener listener;
  private final FollowerWarmer warmer;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Starts listening, and then joins the election. The server closes {@code election}. */
  public Server(Backend backend, Election election, ServerSettings settings) {
    this.election = election;
    Store store = backend.store();
    var metrics = new Metrics();
    var retention = new UnsavedRetention(store, settings.retention());
    var wakeUp = new Signal();
    election.listen(wakeUp::raise);
    RequestLimiters limiters = RequestLimiters.forCores(Runtime.getRuntime().availableProcessors());
    head = new HeadReader(store, wakeUp, election.pollInterval());
    repairs = new RepairRequester(store, election);
    var peers = new Peers(store, settings.address().tokens(), Release.OWN);
    var owners = new TableOwners(election, peers);
    tables = new TableRoutes(store, backend.files(), owners, head, limiters, repairs::onDamage);
    LocalService service = LocalService.withoutRunner(store, backend.job());
    uploads =
        new ServerUploads(
            store,
            backend.ingest(),
            backend.child(),
            backend.job(),
            election,
            peers,
            settings.address().host());
    routes =
        Stream.of(
                List.of(BatchRoutes.inputs(backend.job(), limiters)),
                uploads.routes(limiters),
                new QuarantineRoutes(service, election::arrived).routes(limiters),
                new LeaderRoutes(election, store.storage().location(), settings.exportRoot())
                    .routes(limiters),
                new VersionRoutes(service, store, retention).routes(limiters),
                new StatusRoutes(head, election, settings.schedule(), metrics, store.storage())
                    .routes(limiters),
                tables.routes(limiters),
                new RecoveryRoutes(service, store, backend.job(), tables, election::arrived)
                    .routes(limiters),
                new ConnectorRoutes(ConnectorSpec.Kind.SINK, service, election).routes(limiters),
                new ConnectorRoutes(ConnectorSpec.Kind.SOURCE, service, election).routes(limiters),
                new ConsumerRoutes(store.consumers()).routes(limiters),
                new DeploymentRoutes(service).routes(limiters),
                new FailedRunRoutes(new FailedRuns(store)).routes(limiters),
                List.of(peers.route()),
                PageRoutes.routes(limiters))
            .flatMap(List::stream)
            .toList();
    listener = new Listener(settings.address(), routes, metrics);
    // Only now, since a server that fails to start must change nothing.
    retention.trySave();
    uploads.start();
    warmer = new FollowerWarmer(store, election, wakeUp);
    owners.join(listener.url());
    var watchdog = new ExecutorWatchdog(election::hasRivals, System::nanoTime);
    election.join(
        listener.url(),
        peers,
        () -> {
          var end = new CompletableFuture<Void>();
          long term = election.term();
          ExecutorWait wait = new Term(election, term, watchdog.during(end));
          Supplier<Runner> large = () -> runner(backend, wait);
          Supplier<Runner> runners =
              () ->
                  backend
                      .smallRuns()
                      .map(small -> uploads.newRunner(term, store, small, large, wait))
                      .orElseGet(large);
          var leader = new LocalService(store, backend.job(), runners, settings.poison());
          leader.parseOn(uploads::parsers, uploads.childParser());
          leader.shareIngest(backend.ingest());
          Runnable wakeReaders =
              () -> {
                wakeUp.raise();
                election.published();
              };
          return new Scheduler(
              new EngineWork(store, leader, retention, metrics, wakeReaders),
              settings.schedule(),
              election,
              wakeUp,
              end);
        });
  }

  private record Term(Election election, long number, ExecutorWait watched)
      implements ExecutorWait {
    @Override
    public boolean goesOn(Duration inVain) {
      return watched.goesOn(inVain);
    }

    @Override
    public boolean hasNoSuccessor() {
      return !election.hasTermAfter(number);
    }
  }

  /** A new runner would take the cluster from the next leader, so there is none after the term. */
  private static Runner runner(Backend backend, ExecutorWait wait) {
    if (!wait.goesOn(Duration.ZERO) || !wait.hasNoSuccessor()) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
    }
    return backend.runners().apply(wait);
  }

  public String url() {
    return listener.url();
  }

  /**
   * Hands over, answers those who wait for the leader or for a version, and then lets other
   * requests finish. A run that is cut short loses nothing.
   */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    election.close();
    head.endWaits();
    listener.close();
    uploads.close();
    repairs.close();
    warmer.close();
    head.close();
    tables.close();
  }

  List<Route> routes() {
    return routes;
  }
}
