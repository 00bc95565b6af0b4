package dev.deltaforge.server.election;

import dev.deltaforge.server.election.ElectionFolder.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another server, with which a thread of its own keeps exchanging statuses. Thread-safe. */
final class Peer implements AutoCloseable {
  static final String TOPIC = "status";

  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PERIOD_FOR_LEADER = Duration.ofMillis(300);

  /** The least time between two calls, so that the uploads of a burst share them. */
  private static final Duration SPACING = Duration.ofMillis(50);

  private static final Duration LIVE_FOR = Duration.ofSeconds(3);

  private final Member member;
  private final Runnable onNews;
  private final Semaphore wanted = new Semaphore(0);
  private volatile PeerStatus status = PeerStatus.UNKNOWN;
  private volatile long heardNanos = System.nanoTime();
  private volatile boolean isGone;
  private volatile boolean closed;

  /** A refusal proves nothing of an address that never answered: it may be behind a firewall. */
  private boolean wasReached;

  /** Nor does a single one, which a proxy or a firewall gives while it reloads. */
  private boolean wasRefused;

  /** The last term that it led when its port began to refuse, or 0 once the port answers again. */
  private volatile long refusedTerm;

  Peer(Member member, Runnable onNews) {
    this.member = member;
    this.onNews = onNews;
  }

  void start(PeerChannel channel, Supplier<PeerStatus> own) {
    RepeatingThread.start(
        "peer",
        () -> !closed,
        () -> {
          wanted.drainPermits();
          exchange(channel, own.get());
          Thread.sleep(SPACING.toMillis());
          Duration period = status.activity() != null && !isGone ? PERIOD_FOR_LEADER : PERIOD;
          var unused = wanted.tryAcquire(period.toMillis(), TimeUnit.MILLISECONDS);
        });
  }

  /** Has this server's status sent soon. */
  void tell() {
    wanted.release();
  }

  void heard(PeerStatus latest) {
    boolean isNews;
    synchronized (this) {
      if (latest.sequence() <= status.sequence()) {
        return;
      }
      isNews = latest.news() != status.news() || latest.term() != status.term();
      status = latest;
      heardNanos = System.nanoTime();
      isGone = false;
    }
    if (isNews) {
      onNews.run();
    }
  }

  Member member() {
    return member;
  }

  PeerStatus status() {
    return status;
  }

  /** Returns whether its process is known to have ended, or to be stopping. */
  boolean isGone() {
    return isGone;
  }

  /**
   * Returns whether this winner of a term no longer serves in it. Its own calls do not take back a
   * refusal, since a leader is of no use without its port.
   */
  boolean hasLeft(long term) {
    return isGone || refusedTerm == term || !status.leadsIn(term);
  }

  boolean isSilentFor(Duration time) {
    return System.nanoTime() - heardNanos > time.toNanos();
  }

  boolean isLive() {
    return status.sequence() > 0 && !isGone && !isSilentFor(LIVE_FOR);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void exchange(PeerChannel channel, PeerStatus own) throws InterruptedException {
    try {
      heard(channel.call(member, TOPIC, own, PeerStatus.class));
      wasReached = true;
      wasRefused = false;
      refusedTerm = 0;
    } catch (PeerChannel.GoneException e) {
      if (wasReached && !wasRefused) {
        wasRefused = true;
        tell();
      } else if (wasReached) {
        wasReached = false;
        refusedTerm = status.lastLed();
        isGone = true;
        onNews.run();
      }
    } catch (IOException e) {
      LOG.debug("The server at {} does not answer.", member.url(), e);
    }
  }
}
