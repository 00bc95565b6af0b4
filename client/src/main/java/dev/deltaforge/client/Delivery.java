package dev.deltaforge.client;

import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds out whether one try at a request is lost, as when a firewall has forgotten its connection.
 * While no bytes move, the server is asked on another connection whether it holds the try's id.
 * Thread-safe.
 */
final class Delivery {
  static final String HEADER = "DeltaForge-Request";

  /** The answer may still be on its way. */
  private static final int DENIALS_BY_THE_HOLDER = 3;

  /** Behind a load balancer, other processes than the one that holds it are asked too. */
  private static final int DENIALS_BY_ANYONE = 18;

  private static final long LONGEST_QUEUE_NANOS = Duration.ofSeconds(30).toNanos();

  private final String id =
      new UUID(ThreadLocalRandom.current().nextLong(), System.nanoTime()).toString();
  private final long quietNanos;
  private long quietSinceNanos = System.nanoTime();
  private long transferBeganNanos = quietSinceNanos;
  private long movedNanos = quietSinceNanos;
  private String holder;
  private int denials;

  /** The server is to be asked each time that nothing has happened for {@code quiet}. */
  Delivery(Duration quiet) {
    quietNanos = quiet.toNanos();
  }

  HttpRequest.Builder named(HttpRequest.Builder request) {
    return request.header(HEADER, id);
  }

  /** Returns whether to ask the server now. */
  synchronized boolean takeQuestion() {
    boolean isDue = System.nanoTime() - quietSinceNanos >= quietNanos;
    if (isDue) {
      quietSinceNanos = System.nanoTime();
    }
    return isDue;
  }

  /** A server whose proxy drops the header does not say. */
  synchronized void noteAnswer(HttpResponse<?> answer) {
    Optional<String> holds = answer.headers().firstValue("DeltaForge-Holds");
    String process = answer.headers().firstValue("DeltaForge-Process").orElse("").split(";", -1)[0];
    if (holds.equals(Optional.of("true"))) {
      holder = process;
      denials = 0;
    } else if (holds.isPresent() && (holder == null || holder.equals(process))) {
      denials++;
    }
  }

  /** A link that took long has a queue, whose bytes move unseen. So it gets as long again. */
  synchronized boolean hasMovedWithin(Duration silence) {
    long queueNanos = Math.min(movedNanos - transferBeganNanos, LONGEST_QUEUE_NANOS);
    return System.nanoTime() - movedNanos < silence.toNanos() + queueNanos;
  }

  synchronized boolean isLost() {
    return denials >= (holder == null ? DENIALS_BY_ANYONE : DENIALS_BY_THE_HOLDER);
  }

  /** A proxy may take a whole upload before the server hears of it. */
  BodyPublisher watch(BodyPublisher body) {
    if (body.contentLength() == 0) {
      return body;
    }
    Flow.Publisher<ByteBuffer> watched = sink -> body.subscribe(new Watched<>(sink));
    return body.contentLength() < 0
        ? BodyPublishers.fromPublisher(watched)
        : BodyPublishers.fromPublisher(watched, body.contentLength());
  }

  /** A response may go on arriving long after the server has written it. */
  <T> BodySubscriber<T> watch(BodySubscriber<T> body) {
    beginTransfer();
    class Body extends Watched<List<ByteBuffer>> implements BodySubscriber<T> {
      Body() {
        super(body);
      }

      @Override
      public CompletionStage<T> getBody() {
        return body.getBody();
      }
    }
    return new Body();
  }

  private synchronized void beginTransfer() {
    moved();
    transferBeganNanos = movedNanos;
  }

  private synchronized void moved() {
    movedNanos = System.nanoTime();
    quietSinceNanos = movedNanos;
    denials = 0;
  }

  private class Watched<T> implements Flow.Subscriber<T> {
    private final Flow.Subscriber<? super T> sink;

    Watched(Flow.Subscriber<? super T> sink) {
      this.sink = sink;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      sink.onSubscribe(subscription);
    }

    @Override
    public void onNext(T bytes) {
      moved();
      sink.onNext(bytes);
    }

    @Override
    public void onError(Throwable failure) {
      sink.onError(failure);
    }

    @Override
    public void onComplete() {
      sink.onComplete();
    }
  }
}
