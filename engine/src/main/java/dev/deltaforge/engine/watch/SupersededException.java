package dev.deltaforge.engine.watch;

import java.util.concurrent.CancellationException;

/**
 * Stops an attempt whose end nobody waits for. It may finish the call that it is in, since to cut
 * that short would throw away the job's classes, and any model that they are loading.
 */
public final class SupersededException extends CancellationException {
  private static final long serialVersionUID = 1;

  public SupersededException() {
    super("The work has gone on without this attempt.");
  }
}
