package dev.deltaforge.formats.parse;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.OriginalFormat;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.formats.json.LineReader;
import dev.deltaforge.formats.stream.FileStream;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.InputStream;

/** Lets a run read JSON Lines from the original file. No other format is kept unconverted. */
public final class JsonLinesFormat implements OriginalFormat {
  @Override
  public InputStream open(FileIO files, Part.Original kept) throws IOException {
    FileStream bytes = new FileStream(files, kept.file(), kept.start() + kept.size());
    bytes.skipNBytes(kept.start());
    // An upload that is kept inside a file of ours is an archive, and so must be read from its
    // start.
    return StreamCompression.ofName(kept.file())
        .decompressAccepted(kept.start() > 0 ? bytes.eagerly() : bytes);
  }

  @Override
  public LineParser parser(BodyEncoder encoder) {
    return new LineParser() {
      private byte[] lastArray;
      private LineReader reader;

      @Override
      public void parse(byte[] line, int rules, RowWriter out) {
        if (line != lastArray) {
          reader = LineReader.ofUpserts(encoder, line, line.length - PADDING);
          lastArray = line;
        }
        reader.readAgain(0, rules);
        if (rules >= PartLayout.KEEPS_SCALES) {
          reader.writeRest(out);
        } else {
          reader.writeRestWithoutScales(out);
        }
      }
    };
  }
}
