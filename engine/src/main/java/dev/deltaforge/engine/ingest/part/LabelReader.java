package dev.deltaforge.engine.ingest.part;

import dev.deltaforge.engine.ingest.json.LineReader;

/**
 * Reads the labels of one chunk of a source whose lines may stand for omitted records. Such a line
 * counts towards the batch's content as its record would, but is not written to a part.
 */
public interface LabelReader {
  /** Returns the fingerprint of the record that the line stands for, or null if it is whole. */
  byte[] omitted(LineReader line);

  /** Takes note of a whole line, given what {@link Content} counts for it. */
  void sent(LineReader line, byte[] fingerprint);

  /** Called after the chunk's last line. */
  void finish();
}
