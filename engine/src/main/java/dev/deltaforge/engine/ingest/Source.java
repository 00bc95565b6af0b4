package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.IOException;
import java.io.InputStream;

/** One file of a batch, or one upload. */
interface Source {
  /** Returns what messages call it. A name also tells the format. */
  String name();

  /** Returns its bytes as they are stored or sent. */
  InputStream open() throws IOException;

  default Packing packing() {
    return Packing.ofName(name());
  }

  /** Waits until so many more bytes can be read without waiting for a client. */
  default void gather(long bytes) {}
}
