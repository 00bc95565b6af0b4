package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.FieldHashes;
import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.BatchSchema.BatchContent;
import dev.deltaforge.engine.schema.BodyFormat.BodyProjector;
import dev.deltaforge.engine.schema.FieldMixer;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.zset.Partitions;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Compares records as the live job sees them. A stored fingerprint covers the fields that were kept
 * when its line came, which may since have been dropped, or be those of a job that never went live.
 * So equal records of two schema versions may have different ones. For one thread.
 */
public final class LiveFingerprints {
  private final InputSchema schema;
  private final byte[] secret;
  private final Fingerprints fingerprints;
  private final Map<Integer, BodyProjector> byVersion = new HashMap<>();

  public LiveFingerprints(InputSchema schema, byte[] secret) {
    this.schema = schema;
    this.secret = secret;
    fingerprints = new Fingerprints(secret);
  }

  /** Returns the first half of the fingerprint that a record's line would get in this version. */
  public long of(RowWriter record, int keyEnd, int version) {
    return of(record, Partitions.PREFIX, keyEnd, version);
  }

  /** The same for a row whose key starts elsewhere. */
  public long of(RowWriter record, int keyStart, int keyEnd, int version) {
    RowWriter body =
        byVersion
            .computeIfAbsent(version, it -> new BodyProjector(schema, it))
            .project(record.bytes(), keyEnd + PartLayout.FINGERPRINT, record.length());
    return of(record.bytes(), keyStart, keyEnd, body);
  }

  /**
   * Returns whether a record repeats a line that was taken for noise before some field was dropped.
   * If that line left only its fingerprint, the record that stands in for it supplies the field.
   *
   * @param fields the line's {@link FieldHashes}, or none
   * @param live the version whose fields count
   */
  boolean repeats(byte[] record, long noise, long[] fields, byte[] standIn, int keyEnd, int live) {
    byte[] body = Arrays.copyOfRange(record, keyEnd + PartLayout.FINGERPRINT, record.length);
    if (new FieldHashes(schema, live, secret).match(fields, body, 0, body.length)) {
      return true;
    }
    byte[] other = Arrays.copyOfRange(standIn, keyEnd + PartLayout.FINGERPRINT, standIn.length);
    FieldMixer mixer = new FieldMixer(schema, live);
    return IntStream.rangeClosed(0, schema.number())
        .filter(schema::has)
        .mapToObj(version -> mixer.mix(body, other, version))
        .flatMap(Optional::stream)
        .anyMatch(mixed -> of(record, Partitions.PREFIX, keyEnd, mixed) == noise);
  }

  /** Returns whether two lines that were noise had the same values in a version's fields. */
  boolean agree(long[] fields, long[] others, int live) {
    return new FieldHashes(schema, live, secret).match(fields, others);
  }

  private long of(byte[] record, int keyStart, int keyEnd, RowWriter body) {
    fingerprints.add(record, keyStart, keyEnd).addCondensed(body.bytes(), 0, body.length());
    return ByteBuffer.wrap(fingerprints.finish()).getLong();
  }

  /**
   * The schema versions of a pending batch.
   *
   * @param stored the one in which its lines were parsed
   * @param live that of the job which was live then. It is the batch that decides, so that the live
   *     job and a build agree
   */
  public record Versions(int stored, int live) implements Serializable {
    /** Returns those of one input's batches, from each part on at which they change. */
    static NavigableMap<Integer, Versions> in(List<Batch> batches) {
      NavigableMap<Integer, Versions> all = new TreeMap<>();
      int parts = 0;
      for (Batch batch : batches) {
        var next =
            new Versions(
                BatchContent.versionOf(batch.content()),
                BatchContent.liveVersionOf(batch.content()));
        if (!batch.parts().isEmpty()
            && (all.isEmpty() || !all.lastEntry().getValue().equals(next))) {
          all.put(parts, next);
        }
        parts += batch.parts().size();
      }
      return all;
    }

    /** Returns whether the fingerprints of these batches' lines do not compare as they are. */
    static boolean differIn(Collection<Versions> all) {
      return all.size() > 1 || all.stream().anyMatch(it -> it.stored != it.live);
    }
  }
}
