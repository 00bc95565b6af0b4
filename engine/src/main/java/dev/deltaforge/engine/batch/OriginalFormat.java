package dev.deltaforge.engine.batch;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.InputStream;

/**
 * Unpacks and parses a file that was kept as it came, such as a snapshot in gzipped JSON Lines.
 * This is all that a run needs of the formats. Found by {@link java.util.ServiceLoader}, and shared
 * by all threads.
 */
public interface OriginalFormat {
  /** How many spare bytes follow a line, so that a parser may read whole words. */
  int PADDING = Long.BYTES;

  /** Returns the unpacked bytes of an original, from its start. */
  InputStream open(FileIO files, Part.Original original) throws IOException;

  /** Returns a parser for the lines of one part. */
  LineParser parser(BodyEncoder encoder);

  /** Is quickest if it is given the same array again. For one thread. */
  interface LineParser {
    /**
     * Appends the fields of an accepted upsert that follow its key, as they are stored.
     *
     * @param line starts with the line, its line feed and {@link #PADDING}
     * @param rules 0, {@link PartLayout#KEEPS_SCALES} or {@link PartLayout#MATCHES_ANY_CASE}
     */
    void parse(byte[] line, int rules, RowWriter out);
  }
}
