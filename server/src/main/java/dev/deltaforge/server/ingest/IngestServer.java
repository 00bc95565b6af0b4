package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static dev.deltaforge.server.http.AccessRole.ANYONE;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.KeptKeys;
import dev.deltaforge.formats.ingest.NoiseCall;
import dev.deltaforge.formats.ingest.ParseCall;
import dev.deltaforge.formats.ingest.UploadReader;
import dev.deltaforge.formats.marker.FingerprintCache;
import dev.deltaforge.formats.marker.FingerprintLookup;
import dev.deltaforge.formats.marker.FingerprintRange;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.server.http.DeferredBody;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.http.Listener;
import dev.deltaforge.server.http.ProcessHeader;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.peer.LongCalls;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.server.routes.BatchRoutes;
import dev.deltaforge.server.routes.RequestLimiters;
import dev.deltaforge.server.routes.Responses;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.SharedFiles;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.zset.Segment;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * A running ingest process. It takes uploads by a server's own routes, writes them to the store,
 * and has the leader commit them. It may run tasks too. It never leads or answers a read, and it
 * polls no storage.
 */
public final class IngestServer implements AutoCloseable {
  private static final int MOST_OPEN_FILES = 128;

  private record Health(String status, boolean listed) {}

  private final ProcessHeader process = new ProcessHeader();
  private final Metrics metrics = new Metrics();
  private final LeaderTracker leader;
  private final Listener listener;
  private final OwnerSocket socket;
  private final SharedFiles files;
  private final Optional<ResidentWorker> worker;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Starts listening. The store and the ingest stay the caller's to close. */
  public IngestServer(
      Store store,
      Ingest ingest,
      List<String> servers,
      ListenAddress address,
      Optional<ResidentWorker.Settings> tasks) {
    var peers = new Peers(store, address.tokens(), Release.OWN);

    var calls = new LongCalls(peers);
    var roster = new Roster(System::nanoTime);
    socket = new OwnerSocket(peers, address.host());
    FingerprintLookup unlisted = (version, input, probes) -> new BitSet();
    var lookup =
        new OwnerLookup(
            unlisted,
            store.partitions(),
            roster::urls,
            roster::generation,
            socket::ask,
            OwnerLookup.PATIENCE);
    ingest.markings().lookUpThrough(lookup);
    leader = new LeaderTracker(servers, calls, roster);
    store.followThrough(() -> deploymentEntry(calls, roster.generation()));
    var acceptor =
        new RemoteAcceptor(
            peers, calls, leader::servers, Optional.empty(), roster::generation, roster);
    files = new SharedFiles(store.storage(), MOST_OPEN_FILES);
    peers.serve(KeyOwners.TOPIC, KeptKeys.class, KeyOwners.answeringFrom(files));
    peers.serve(ServerUploads.PARSE, ParseCall.class, call -> call.runIn(ingest));
    peers.serve(ServerUploads.NOISE, NoiseCall.class, call -> call.runIn(ingest));
    RequestLimiters limiters = RequestLimiters.forCores(1);
    List<Route> routes =
        new ArrayList<>(
            new BatchRoutes(
                    store, ingest, acceptor, new UploadReader(ingest, acceptor), UploadWait.ALONE)
                .routes(limiters));
    routes.replaceAll(leader.uploads()::watch);
    routes.add(peers.route());
    routes.add(new Route(GET, "/healthz", ANYONE, limiters.checks(), this::health));
    routes.add(
        new Route(
            GET,
            "/metrics",
            READ,
            limiters.checks(),
            request -> Responses.metrics(request, metrics)));
    listener = new Listener(address, routes, metrics);
    String url = listener.url();
    FingerprintCache cache =
        ingest.markings().newCache(OwnerLookup.cacheBytes(4), range -> segmentsOf(range, calls));
    socket.listen(URI.create(url).getPort(), question -> lookup.answer(url, cache, question));
    // Last, since a process that cannot start must not draw a run to itself.
    try {
      worker =
          tasks.map(
              settings ->
                  new ResidentWorker(
                      store, peers, address.host(), settings, () -> limiters.uploads().load() > 0));
    } catch (DeltaForgeException e) {
      socket.close();
      listener.close();
      throw e;
    }
    peers.serve(
        ResidentWorker.TOPIC, String.class, own -> worker.map(it -> it.describe(own)).orElse(null));
    leader.start(url);
  }

  public Optional<ResidentWorker> worker() {
    return worker;
  }

  public String url() {
    return listener.url();
  }

  /**
   * Returns whether all servers have started since this did. The store may have been replaced, so
   * this gets no more work, and must give way to one that has opened the store again.
   */
  public boolean isOutdated() {
    return leader.isOutdated();
  }

  /** Returns whether the servers have another store, or other tokens. */
  public boolean isRejected() {
    return leader.isRejected();
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      leader.close();
      worker.ifPresent(ResidentWorker::close);
      listener.close();
      socket.close();
      files.close();
    }
  }

  /** A version's whole state may not fit this heap, and the servers have it anyway. */
  private List<Segment> segmentsOf(FingerprintRange range, LongCalls calls) {
    return List.of(ask(calls, OwnerLookup.SEGMENTS, range, Segment[].class));
  }

  private Optional<Register.Entry> deploymentEntry(LongCalls calls, String generation) {
    try {
      return Optional.of(ask(calls, ServerUploads.DEPLOYMENT, generation, Register.Entry.class));
    } catch (DeltaForgeException e) {
      LoggerFactory.getLogger(IngestServer.class).debug("The store is asked instead.", e);
      return Optional.empty();
    }
  }

  private <R> R ask(LongCalls calls, String topic, Object call, Class<R> type) {
    List<String> servers = leader.servers();
    String server =
        servers.stream().filter(url -> !calls.isSilent(url)).findFirst().orElse(servers.get(0));
    return calls.ask(server, topic, call, type, () -> true);
  }

  private void health(Context request) {
    process.addTo(request);
    DeferredBody.send(request, ContentType.JSON, WIRE.write(new Health("ok", leader.isListed())));
  }
}
