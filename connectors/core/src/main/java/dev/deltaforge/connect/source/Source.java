package dev.deltaforge.connect.source;

/**
 * Reads records from another system. One thread uses it at a time, and after a failure it is closed
 * and opened anew.
 *
 * <p>A source keeps no position of its own, and needs no lock. The store saves the position with
 * each batch, and refuses a batch that does not start there. So every record counts once, however
 * many processes read at the same time.
 */
public interface Source extends AutoCloseable {
  /**
   * Gives the intake all that follows its {@linkplain Intake#position position} by now, in any
   * number of batches. The leader calls this about every second. Throw if a record cannot be read,
   * or {@link Intake#lost} if the other system no longer has the position. Never skip anything.
   */
  void read(Intake intake) throws Exception;

  @Override
  default void close() {}
}
