package dev.deltaforge.engine.ingest.source;

import dev.deltaforge.engine.ingest.stream.Packing;
import dev.deltaforge.engine.ingest.stream.ReadAhead;
import java.io.InputStream;

/** What a client is sending. */
public record Sent(String name, Packing packing, ReadAhead bytes) implements Source {
  @Override
  public InputStream open() {
    return bytes;
  }

  @Override
  public void gather(long count) {
    bytes.gather(count);
  }
}
