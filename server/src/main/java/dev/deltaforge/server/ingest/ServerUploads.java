package dev.deltaforge.server.ingest;

import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Acceptor;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.LocalAcceptor;
import dev.deltaforge.formats.ingest.NoiseCall;
import dev.deltaforge.formats.ingest.ParseCall;
import dev.deltaforge.formats.ingest.UploadReader;
import dev.deltaforge.formats.ingest.Uploads;
import dev.deltaforge.formats.marker.FingerprintCache;
import dev.deltaforge.formats.marker.FingerprintRange;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.peer.LongCalls;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.server.routes.BatchRoutes;
import dev.deltaforge.server.routes.RequestLimiters;
import dev.deltaforge.server.routes.Responses;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.worker.leader.ClusterRunner;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.worker.leader.WorkerPool;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's part in uploads: it commits for others while it leads, and lists ingest processes. */
public final class ServerUploads implements AutoCloseable {
  static final String DEPLOYMENT = "deployment-entry";
  static final String PARSE = "parse-files";
  static final String NOISE = "find-noise";

  private static final Logger LOG = LoggerFactory.getLogger(ServerUploads.class);

  private final Election election;
  private final Peers peers;
  private final WorkerDirectory directory;
  private final LongCalls calls;
  private final Optional<ChildCalls> childCalls;
  private final OwnerSocket socket;
  private final BatchRoutes batches;
  private final CutOffUploads cutOff;
  private final String storeName;
  private final JarReplicas jarReplicas;
  private final AtomicBoolean isTiming = new AtomicBoolean();
  private final Roster roster = new Roster(System::nanoTime);
  private final CoalescedCall<Void, List<String>> listings = new CoalescedCall<>(any -> list());

  /** One of its two tasks may wait for the storage. */
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Daemons.named("roster"));

  public ServerUploads(
      Store store,
      Ingest ingest,
      Optional<Supplier<Lease>> child,
      Supplier<JobCode> job,
      Election election,
      Peers peers,
      String host) {
    jarReplicas = new JarReplicas(store.storage(), job);
    this.election = election;
    this.peers = peers;
    cutOff = new CutOffUploads(election::isCutOff);
    directory = new WorkerDirectory(peers, roster::urls);
    storeName = BatchRoutes.nameOf(store);
    calls = new LongCalls(peers);
    childCalls = child.map(ChildCalls::new);
    socket = new OwnerSocket(peers, host);
    Function<FingerprintRange, List<Segment>> segments = range -> range.segmentsIn(store);
    peers.serve(OwnerLookup.SEGMENTS, FingerprintRange.class, segments);
    FingerprintCache cache = ingest.markings().newCache(OwnerLookup.cacheBytes(8), segments);
    ingest
        .markings()
        .lookUpThrough(
            new OwnerLookup(
                cache,
                store.partitions(),
                roster::urls,
                roster::generation,
                socket::ask,
                OwnerLookup.PATIENCE));
    ingest.lookUpOn(
        new KeyOwners(
            store.partitions(),
            roster::urls,
            (url, question) -> peers.call(url, KeyOwners.TOPIC, question),
            KeyOwners.PATIENCE));

    ingest.callFunctionsOn(this::functionCallers);
    Acceptor own = new LocalAcceptor(ingest, election::countUploads);
    var acceptor =
        new RemoteAcceptor(
            peers,
            calls,
            () -> otherLeader().stream().toList(),
            Optional.of(own),
            () -> null,
            roster);
    batches =
        new BatchRoutes(
            store,
            ingest,
            acceptor,
            child
                .<Uploads>map(worker -> new ForwardedUploads(worker, acceptor))
                .orElseGet(() -> new UploadReader(ingest, acceptor)),
            new UploadWait() {
              @Override
              public void count(int change) {
                election.countQueued(change);
              }

              @Override
              public boolean isBetterElsewhere() {
                return election.hasLongQueue();
              }
            });
    peers.serve(
        DEPLOYMENT,
        String.class,
        generation -> {
          requireGeneration(generation);
          return store.knownDeploymentEntry();
        });
    RemoteAcceptor.serve(peers, own, this::requireGeneration);
    peers.serve(
        Roster.TOPIC,
        Roster.Report.class,
        report -> {
          // An ingest process that reaches only this server is cut off with it.
          if (election.isCutOff()) {
            throw new DeltaForgeException(
                ErrorCode.UNAVAILABLE, "This server is cut off from its cluster.");
          }
          startTimer();
          return new Roster.Reply(
              roster.hear(report).orElse(null),
              election.leads(),
              roster.generation(),
              otherLeader().orElse(null),
              LocalCipher.isOn());
        });
  }

  /** A lone server has nothing to keep up until an ingest process reports. */
  public void start() {
    if (!(election instanceof SingleServerElection)) {
      startTimer();
    }
  }

  /** Keeps the list up to date while another server leads, and else the jars' replicas. */
  private void startTimer() {
    if (isTiming.getAndSet(true) || timer.isShutdown()) {
      return;
    }
    long millis = Roster.REPORT_EVERY.toMillis();
    var unusedCheck = timer.scheduleWithFixedDelay(cutOff::check, 1, 1, TimeUnit.SECONDS);
    var unused =
        timer.scheduleWithFixedDelay(
            () -> {
              try {
                int processes = listings.join(null).size();
                directory.members();
                if (election.leads()) {
                  jarReplicas.provideFor(processes);
                }
              } catch (RuntimeException | Error e) {
                LoggerFactory.getLogger(ServerUploads.class)
                    .debug("The next look may do better.", e);
              }
            },
            millis,
            millis,
            TimeUnit.MILLISECONDS);
  }

  /** Returns a runner on the workers among the ingest processes, for one term as leader. */
  public Runner newRunner(
      long term, Store store, SmallRuns settings, Supplier<Runner> large, ExecutorWait wait) {
    return ClusterRunner.sparing(
        directory, WorkerPool.ofTerm(term, peers.linkSecret()), store, settings, large, wait);
  }

  /** Returns the ingest processes, as parsers of files. */
  public List<ParseCall.Target> parsers() {
    return roster.urls().stream()
        .filter(url -> !calls.isSilent(url))
        .<ParseCall.Target>map(
            url -> call -> calls.ask(url, PARSE, call, ParseCall.Result.class, () -> true))
        .toList();
  }

  /** Returns a lone server's worker, as a parser of files. */
  public Optional<ParseCall.Target> childParser() {
    return childCalls.map(ParseCall.Target.class::cast);
  }

  private List<NoiseCall.Target> functionCallers() {
    if (childCalls.isPresent()) {
      return List.of(childCalls.get());
    }
    return roster.urls().stream()
        .filter(url -> !calls.isSilent(url))
        .<NoiseCall.Target>map(url -> call -> calls.ask(url, NOISE, call, long[].class, () -> true))
        .toList();
  }

  public List<Route> routes(RequestLimiters limiters) {
    List<Route> routes =
        new ArrayList<>(batches.routes(limiters).stream().map(cutOff::watch).toList());
    routes.add(
        new Route(
            GET,
            "/v1/ingest",
            READ,
            limiters.waits(),
            request ->
                Responses.json(
                    request,
                    Map.of(
                        "urls",
                        listings.join(null),
                        "store",
                        storeName,
                        "most_files",
                        batches.mostFiles()))));
    return routes;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    socket.close();
  }

  private void requireGeneration(String ofReader) {
    if (!ofReader.equals(roster.generation())) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          This ingest process must first open the store again, since the servers have started \
          afresh. Send the request again, under the same id.""");
    }
  }

  private Optional<String> otherLeader() {
    return election.leads()
        ? Optional.empty()
        : election.members().stream().filter(Candidate::leader).map(Candidate::url).findAny();
  }

  private List<String> list() {
    try {
      otherLeader()
          .filter(url -> !calls.isSilent(url))
          .map(
              url ->
                  calls.ask(
                      url,
                      Roster.TOPIC,
                      roster.report(null, false),
                      Roster.Reply.class,
                      () -> false))
          .filter(Roster.Reply::leads)
          .ifPresent(roster::follow);
    } catch (DeltaForgeException e) {
      LOG.debug("The leader has not listed the ingest processes.", e);
    }
    return roster.urls();
  }
}
