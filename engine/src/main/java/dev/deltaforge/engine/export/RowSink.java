package dev.deltaforge.engine.export;

import java.io.IOException;

/** Takes the rows of one file. */
interface RowSink {
  /** Adds a row, which starts with its partition. */
  void add(byte[] row) throws IOException;

  /** Ends the file, and leaves its stream open. */
  void finish() throws IOException;
}
