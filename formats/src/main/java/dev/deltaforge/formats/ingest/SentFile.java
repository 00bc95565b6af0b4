package dev.deltaforge.formats.ingest;

import dev.deltaforge.formats.stream.StreamCompression;

/**
 * One of the files that follow each other in a request's body.
 *
 * @param name tells its format, as a file's does
 * @param bytes how many it has as it is sent, or {@link #WHOLE_BODY}
 */
public record SentFile(String name, StreamCompression compression, long bytes) {
  static final long WHOLE_BODY = Long.MAX_VALUE;

  /** Returns the only file of a body. */
  public static SentFile alone(String name, StreamCompression compression) {
    return new SentFile(name, compression, WHOLE_BODY);
  }
}
