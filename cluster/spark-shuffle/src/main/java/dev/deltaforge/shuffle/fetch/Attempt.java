package dev.deltaforge.shuffle.fetch;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * One attempt to move a block, directly or through a relay peer. {@link Hedged} may run several at
 * once.
 */
interface Attempt {
  /** Returns the executor that this one talks to. */
  Peer peer();

  /** Blocks until the block has moved. It may give up once it is no longer {@code wanted}. */
  Download take(BooleanSupplier wanted) throws IOException;

  /** Returns whether bytes are moving for this attempt, however slowly. */
  boolean isMoving();
}
