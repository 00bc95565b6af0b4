package dev.deltaforge.connect.source;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.Set;

/** Serves the sources with one kind of URL. It is found by {@link java.util.ServiceLoader}. */
public interface SourceProvider {
  /** Returns what its URLs begin with, such as {@code deltaforge:}. */
  String prefix();

  /** Returns the names of the options that it reads. Any other is refused. */
  default Set<String> options() {
    return Set.of();
  }

  /** Throws {@code BAD_USAGE} if the URL or an option can never work. It must not connect. */
  default void check(ConnectorSpec spec) {}

  /** Returns false if its sources take unchanged records again, which would undo a skip. */
  default boolean canSkip() {
    return true;
  }

  /** Connects to the other system. */
  Source open(ConnectorConfig config) throws Exception;
}
