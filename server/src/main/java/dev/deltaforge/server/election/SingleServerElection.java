package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A server that knows of no others, and so leads until it stops. */
public final class SingleServerElection implements Election {
  private static final Duration ON_A_FILE_SYSTEM = Duration.ofMillis(20);
  private static final Duration ON_A_BUCKET = Duration.ofMillis(500);

  private volatile String url;
  private volatile Runnable listener = () -> {};
  private final CompletableFuture<Leader> leader = new CompletableFuture<>();
  private final AtomicInteger uploads = new AtomicInteger();
  private volatile Activity activity = Activity.NONE;
  private final Duration pollInterval;

  public SingleServerElection() {
    pollInterval = ON_A_FILE_SYSTEM;
  }

  /** Polls a bucket only as often as elected servers do, since each request there is paid for. */
  public SingleServerElection(Storage storage) {
    pollInterval = storage.hasLateRequests() ? ON_A_BUCKET : ON_A_FILE_SYSTEM;
  }

  @Override
  public void join(String ownUrl, Peers peers, Supplier<Leader> term) {
    url = ownUrl;
    leader.complete(term.get());
  }

  @Override
  public JsonNode ask(LeaderRequest request) {
    return request.awaitResultFrom(leader.join()).orElseThrow(LeaderRequest::serverStopping);
  }

  @Override
  public void announce(Activity newActivity) {
    activity = newActivity;
    listener.run();
  }

  @Override
  public void countUploads(int change) {
    uploads.addAndGet(change);
    listener.run();
  }

  @Override
  public int uploads() {
    return uploads.get();
  }

  @Override
  public void listen(Runnable newListener) {
    listener = newListener;
  }

  @Override
  public Duration pollInterval() {
    return pollInterval;
  }

  @Override
  public Activity activity() {
    return activity;
  }

  @Override
  public List<Candidate> members() {
    return leads() ? List.of(new Candidate(url, true)) : List.of();
  }

  @Override
  public boolean leads() {
    return leader.isDone();
  }

  @Override
  public void close() {
    leader.thenAccept(Leader::close);
  }
}
