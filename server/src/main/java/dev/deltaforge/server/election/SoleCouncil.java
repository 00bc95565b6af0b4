package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A server that knows of no others, and so leads until it stops. */
public final class SoleCouncil implements Council {
  private volatile String url;
  private volatile Runnable listener = () -> {};
  private final CompletableFuture<Leader> leader = new CompletableFuture<>();
  private final AtomicInteger uploads = new AtomicInteger();
  private volatile Activity activity = Activity.NONE;

  @Override
  public void stand(String ownUrl, Supplier<Leader> term) {
    url = ownUrl;
    leader.complete(term.get());
  }

  @Override
  public JsonNode ask(Order order) {
    return Results.await(leader.join(), order).orElseThrow(Results::stopping);
  }

  @Override
  public void announce(Activity news) {
    activity = news;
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
  public List<Member> members() {
    return leads() ? List.of(new Member(url, true)) : List.of();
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
