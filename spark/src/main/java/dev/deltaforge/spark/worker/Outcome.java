package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.exchange.Traffic;
import dev.deltaforge.store.error.DeltaForgeException;
import java.io.Serializable;
import java.util.List;

/** What an attempt reports to the driver, if Spark has no reason to try it again. */
public sealed interface Outcome<R> extends Serializable {
  /**
   * The attempt finished.
   *
   * @param traffic in each tray of its output
   */
  record Done<R>(int lane, R result, long blocks, List<Traffic> traffic) implements Outcome<R> {}

  /** Every attempt would fail in this way. */
  record Failed<R>(DeltaForgeException failure) implements Outcome<R> {}
}
