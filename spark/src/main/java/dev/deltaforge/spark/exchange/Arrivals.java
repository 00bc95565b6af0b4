package dev.deltaforge.spark.exchange;

import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import java.util.Optional;

/** The spool for what links bring to one workflow, which may end meanwhile. Thread-safe. */
public final class Arrivals implements AutoCloseable {
  private final Spool spool;
  private boolean closed;

  public Arrivals(Spool spool) {
    this.spool = spool;
  }

  /** Returns nothing once it is closed. */
  synchronized Optional<ShuffleBlock> add(byte[] bundle) {
    return closed ? Optional.empty() : Optional.of(spool.add(bundle));
  }

  @Override
  public synchronized void close() {
    closed = true;
    spool.close();
  }
}
