package dev.deltaforge.connect.sink;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.Set;

/** Serves the sinks with one kind of URL. It is found by {@link java.util.ServiceLoader}. */
public interface SinkProvider {
  /** Returns what its URLs begin with, such as {@code jdbc:postgresql:}. */
  String prefix();

  /** Returns the names of the options that it reads. Any other is refused. */
  default Set<String> options() {
    return Set.of();
  }

  /** Throws {@code BAD_USAGE} if the URL or an option can never work. It must not connect. */
  default void check(ConnectorSpec spec) {}

  /**
   * Connects to the target.
   *
   * @param owner names this sink of this store. Mark whatever you make with it, and never change
   *     anything that lacks the mark
   */
  Sink open(ConnectorConfig config, String owner) throws Exception;
}
