package dev.deltaforge.shuffle.fetch;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** One way to move a block, which a {@link Hedged} may try beside others. */
interface Attempt {
  /** Returns the executor that this one talks to. */
  Peer peer();

  /** Blocks until the block has moved. It may give up once it is no longer {@code wanted}. */
  Download take(BooleanSupplier wanted) throws IOException;

  /** Returns whether bytes are moving along this way, however slowly. */
  boolean isMoving();
}
