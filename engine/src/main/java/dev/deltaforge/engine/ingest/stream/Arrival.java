package dev.deltaforge.engine.ingest.stream;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;

/**
 * A client's bytes, of which the first are copied in turns. A thousand threads that all had bytes
 * to copy would leave none of the processors to readers. The turn is given up whenever the client
 * has nothing ready, so a slow one holds nobody up. For one thread.
 */
final class Arrival extends FilterInputStream {
  private final Semaphore turns;
  private boolean takingTurns = true;
  private boolean holding;

  Arrival(InputStream client, Semaphore turns) {
    super(client);
    this.turns = turns;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    hold(takingTurns && in.available() > 0);
    return in.read(into, offset, length);
  }

  /** From now on, something else bounds how many read at once. */
  void stopTakingTurns() {
    takingTurns = false;
    hold(false);
  }

  private void hold(boolean wanted) {
    if (wanted && !holding) {
      turns.acquireUninterruptibly();
    } else if (holding && !wanted) {
      turns.release();
    }
    holding = wanted;
  }
}
