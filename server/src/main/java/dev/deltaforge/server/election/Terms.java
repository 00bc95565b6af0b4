package dev.deltaforge.server.election;

import dev.deltaforge.store.io.Daemons;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest term that a server knows of, and its {@link Leader} if that term is its own.
 * Thread-safe.
 */
final class Terms implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Terms.class);

  private static final Duration RECENT = Duration.ofSeconds(30);

  private final Supplier<Leader> leaders;
  private final Runnable onChange;
  private final Stopwatch sinceLoss = new Stopwatch();
  private volatile long current;
  private volatile Own own = new Own(0, Optional.empty());
  private boolean closed;

  /** The last term in which this server led, and its leader if that goes on. */
  record Own(long term, Optional<Leader> leader) {}

  Terms(Supplier<Leader> leaders, Runnable onChange) {
    this.leaders = leaders;
    this.onChange = onChange;
  }

  long current() {
    return current;
  }

  Own own() {
    return own;
  }

  long lastLed() {
    return own.term();
  }

  boolean leads() {
    return own.leader().isPresent();
  }

  boolean hasJustLost() {
    return sinceLoss.isWithin(RECENT);
  }

  /** Notes that a term exists, which ends any earlier one. */
  synchronized void learn(long term) {
    if (term > current) {
      current = term;
      own.leader().ifPresent(this::end);
    }
  }

  /** Leads in a term that this server has won, unless a later one is known. */
  synchronized void begin(long term) {
    if (closed || term < current) {
      return;
    }
    current = term;
    Leader leader = leaders.get();
    // Before anyone can see the leader, so that whoever resigns has ended the term on return.
    var unused = leader.resignation().thenRun(() -> end(leader));
    own = new Own(term, Optional.of(leader));
    LOG.info("This server now leads.");
    onChange.run();
    if (leader.resignation().isDone()) {
      end(leader);
    }
  }

  @Override
  public void close() {
    Optional<Leader> last;
    synchronized (this) {
      closed = true;
      last = own.leader();
      own = new Own(own.term(), Optional.empty());
    }
    last.ifPresent(Leader::close);
  }

  /** Does not wait for the leader to stop, which may take Spark many seconds. */
  private synchronized void end(Leader leader) {
    if (own.leader().equals(Optional.of(leader))) {
      own = new Own(own.term(), Optional.empty());
      sinceLoss.restart();
      LOG.info("This server no longer leads.");
      try {
        Daemons.start("end-of-term", leader::close);
      } catch (OutOfMemoryError noThread) {
        leader.close();
      }
      onChange.run();
    }
  }
}
