package dev.deltaforge.spark.worker;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.spark.exchange.Address;
import dev.deltaforge.spark.exchange.Grid;
import dev.deltaforge.spark.exchange.Piece;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Set;

/** What the driver and a {@link ResidentWorker} tell each other. */
public final class ResidentCalls {
  private ResidentCalls() {}

  /**
   * Starts an attempt. It is answered with a {@link Report}, unless the attempt is killed.
   *
   * @param senders the attempts whose pieces are its input, less {@code workflow}
   * @param grid where to push what it sends, or null if that is only to be kept
   * @param sharesCore whether it runs beside another attempt on its core, with half of the memory
   */
  public record Launch(
      long workflow,
      long attempt,
      int number,
      int stage,
      StageWork work,
      Task<?> task,
      BitSet senders,
      Grid grid,
      boolean sharesCore)
      implements Serializable {}

  /** Ends an attempt that nobody waits for. */
  public record Kill(long attempt) implements Serializable {}

  /** Asks for a piece to be sent by way of the driver. */
  public record Resend(long workflow, Piece.Name piece, Address to) implements Serializable {}

  /** Says that all workflows up to {@code last} have ended, except the {@code open} ones. */
  record Ended(long last, Set<Long> open) implements Serializable {
    boolean covers(long workflow) {
      return workflow <= last && !open.contains(workflow);
    }
  }

  /** A worker's answer to a {@link Launch}. */
  public sealed interface Report extends Serializable {
    long workflow();

    long attempt();
  }

  /** The attempt has an outcome. */
  public record Finished(long workflow, long attempt, Outcome<?> outcome) implements Report {}

  /** The attempt failed, and another might not. */
  public record Stumbled(long workflow, long attempt, DeltaForgeException failure)
      implements Report {}

  /** The attempt has not begun, as the pieces of these senders have not come. */
  public record Lacks(long workflow, long attempt, BitSet senders) implements Report {}
}
