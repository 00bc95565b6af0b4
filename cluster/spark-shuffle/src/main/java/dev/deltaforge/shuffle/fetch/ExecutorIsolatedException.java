package dev.deltaforge.shuffle.fetch;

import java.util.Objects;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.ExceptionFailure;

/** A task could reach neither the holder of its input nor most of the relays that it asked. */
public final class ExecutorIsolatedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ExecutorIsolatedException(String message) {
    super(message);
  }

  /**
   * Returns whether an attempt failed because its executor could reach none of several machines:
   * either these, or all the DataNodes that hold a block. It would fail there again.
   */
  public static boolean explains(ExceptionFailure failure) {
    Throwable thrown = failure.exception().getOrElse(() -> null);
    // A cause reaches the driver as a placeholder that only prints like the original.
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof ExecutorIsolatedException
                    || cause.toString().startsWith(BlockMissingException.class.getName()));
  }
}
