package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.server.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A server that knows of no others, and so leads until it stops. */
public final class SingleServerElection implements Election {
  private volatile String url;
  private volatile Runnable listener = () -> {};
  private final CompletableFuture<Leader> leader = new CompletableFuture<>();
  private final AtomicInteger uploads = new AtomicInteger();
  private volatile Activity activity = Activity.NONE;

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
    return Duration.ofMillis(20);
  }

  @Override
  public Activity activity() {
    return activity;
  }

  @Override
  public List<Candidate> members() {
    return leads() ? List.of(new Candidate(url, true, false)) : List.of();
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
