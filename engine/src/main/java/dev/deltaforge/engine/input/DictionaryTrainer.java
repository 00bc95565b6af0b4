package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.blob.BlobDictionary;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.FileIO;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/** Trains a dictionary for an input's bodies, if it has enough of a size that gains from one. */
record DictionaryTrainer(FileIO files, Thresholds.Blobs thresholds, Schemas schemas) {
  private static final int SAMPLED_PARTS = 8;

  /** Samples the pending parts, or else the kept rows, and writes the result to the folder. */
  Optional<BlobDictionary> train(
      InputLayout input, List<Part> parts, List<Segment> inline, String folder) {
    Samples samples = new Samples(input);
    long bytes = parts.stream().mapToLong(Part::rawBytes).sum();
    long mean = bytes / Math.max(1, parts.stream().mapToLong(Part::wholeLines).sum());
    try (SegmentReader reader = new SegmentReader(files)) {
      if (bytes >= thresholds.sampleBytes() && gains(mean)) {
        int count = Math.min(SAMPLED_PARTS, parts.size());
        for (int n = 0; n < count; n++) {
          long upTo = thresholds.sampleBytes() * (n + 1L) / count;
          samples.addFrom(parts.get(n * parts.size() / count), reader, upTo);
        }
      } else {
        inline.stream()
            .max(Comparator.comparingLong(Segment::bytes))
            .ifPresent(largest -> samples.addFrom(reader.cursor(largest)));
      }
    } catch (DamagedFileException e) {
      // The run reports it, if it needs that file at all.
      LoggerFactory.getLogger(DictionaryTrainer.class)
          .info("Trained no dictionary: {}", e.getMessage());
      return Optional.empty();
    }
    return train(samples.bodies, folder);
  }

  /** As the other {@code train}, from the first bodies that a set has in blob files. */
  Optional<BlobDictionary> train(State state, String set, int partitions, String folder) {
    List<byte[]> bodies = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(files)) {
      ZSetCursor rows = reader.set(state.segments(set));
      BlobReader blobs = new BlobReader(reader, state.blobFiles(set));
      RowWriter record = new RowWriter();
      long left = thresholds.sampleBytes();
      for (int partition = 0; partition < partitions && left > 0; partition++) {
        for (Cursor row = rows.selectPartition(partition); left > 0 && row.next(); ) {
          int length = BlobPointer.recordLength(row.row(), row.length());
          int start =
              BlobPointer.isIn(row.row(), row.length())
                  ? BlobPointer.in(row.row(), row.length()).headEnd(row.length())
                  : length;
          left -= gains(length - start) ? length : row.length();
          if (gains(length - start)) {
            bodies.add(
                Arrays.copyOfRange(
                    blobs.read(row.row(), row.length(), record).bytes(), start, length));
          }
        }
      }
    }
    return train(bodies, folder);
  }

  private Optional<BlobDictionary> train(List<byte[]> bodies, String folder) {
    return bodies.stream().mapToLong(body -> body.length).sum() <= thresholds.sampleBytes() / 4
        ? Optional.empty()
        : BlobDictionary.train(bodies, files, folder + "/" + UUID.randomUUID() + ".dict");
  }

  private boolean gains(long bodyBytes) {
    return thresholds.leastBytes() <= bodyBytes && bodyBytes <= BlobDictionary.LARGEST_BODY;
  }

  /** The bodies that would use a dictionary, among the first records of an input. */
  private final class Samples {
    private final InputLayout input;
    private final List<byte[]> bodies = new ArrayList<>();
    private final RowReader in = new RowReader();
    private long seenBytes;

    Samples(InputLayout input) {
      this.input = input;
    }

    void addFrom(Part part, SegmentReader reader, long upToBytes) {
      RowWriter record = new RowWriter();
      try (BodyReader lines = new BodyReader(reader, part, input, schemas, null)) {
        for (Cursor line = reader.cursor(part.index()); seenBytes < upToBytes && line.next(); ) {
          if (PartLayout.isUpsert(line, keyEnd(line.row(), PartLayout.HEADER))
              && !PartLayout.isMarker(line)) {
            lines.read(ByteBuffer.wrap(line.row()).getInt(Partitions.PREFIX), record.truncate(0));
            add(record.bytes(), 0, record.length());
          }
        }
      }
    }

    void addFrom(Cursor kept) {
      while (seenBytes < thresholds.sampleBytes() && kept.next()) {
        if (BlobPointer.isIn(kept.row(), kept.length())) {
          seenBytes += kept.length();
        } else {
          add(kept.row(), Partitions.PREFIX, kept.length());
        }
      }
    }

    private void add(byte[] record, int keyStart, int end) {
      int start = keyEnd(record, keyStart) + PartLayout.FINGERPRINT;
      seenBytes += end - keyStart;
      if (gains(end - start)) {
        bodies.add(Arrays.copyOfRange(record, start, end));
      }
    }

    private int keyEnd(byte[] row, int keyStart) {
      input.keyShape().skip(in.reset(row, keyStart));
      return in.position();
    }
  }
}
