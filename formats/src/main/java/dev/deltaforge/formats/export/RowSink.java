package dev.deltaforge.formats.export;

import dev.deltaforge.engine.scan.Split;
import java.io.IOException;

/** Takes the rows of one file. */
interface RowSink extends Split.Sink, AutoCloseable {
  /** Ends the file, and leaves its stream open. */
  void finish() throws IOException;

  /** Gives back its share of the heap, finished or not. It leaves the stream open. */
  @Override
  default void close() {}
}
