package dev.deltaforge.engine.operator.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReadFunction;
import dev.deltaforge.engine.batch.Fingerprints;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.operator.OperatorFailures;
import java.util.Arrays;
import java.util.Objects;

/**
 * Calls an input's {@link ReadFunction}, and encodes and hashes its results. A job sees only what
 * is decoded from those bytes, so records with equal hashes look the same to it. For one thread.
 */
public final class ResultReader<T extends Record, R> {
  /** How many bytes the hash of a result has. */
  public static final int HASH = 16;

  private final Codec<T> records;
  private final ReadFunction<T, R> reading;
  private final Codec<R> results;
  private final Fingerprints hashes;
  private final RowReader in = new RowReader();
  private final RowWriter result = new RowWriter();

  private ResultReader(Class<T> type, ReadFunction<T, R> reading, byte[] key) {
    this.reading = reading;
    records = Codec.of(type);
    results = Codec.of(reading.result());
    hashes = new Fingerprints(key);
  }

  /** Returns a reader for an input that has a function, given its {@link #keyOf key}. */
  public static <T extends Record> ResultReader<T, ?> of(Input<T> input, byte[] key) {
    return new ResultReader<>(input.type(), input.reading().orElseThrow(), key);
  }

  /**
   * Returns the key of a function's hashes. Nobody without the store's secret can make two results
   * collide, and no hash of another function or another Java matches.
   */
  public static byte[] keyOf(byte[] secret, InputFunction function) {
    byte[] name = ("result " + function.hash() + " " + InputFunction.PLATFORM).getBytes(UTF_8);
    return new Fingerprints(secret).add(name, 0, name.length).finish();
  }

  /** Returns the result for a record's fields, in a buffer that the next call reuses. */
  public RowWriter resultOf(RowWriter fields) {
    T record = records.read(in.reset(fields.bytes(), 0));
    try {
      R made = Objects.requireNonNull(reading.function().apply(record), "it returned null");
      results.write(result.truncate(0), made);
    } catch (RuntimeException e) {
      throw OperatorFailures.inMap(reading.result().getSimpleName(), e);
    }
    return result;
  }

  /** Returns the hash of a result, for the key that lies between these places of a row. */
  public byte[] hashOf(byte[] row, int keyStart, int keyEnd, RowWriter encoded) {
    hashes.add(row, keyStart, keyEnd).addCondensed(encoded.bytes(), 0, encoded.length());
    return Arrays.copyOf(hashes.finish(), HASH);
  }
}
