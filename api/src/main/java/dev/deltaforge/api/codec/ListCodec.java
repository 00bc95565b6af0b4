package dev.deltaforge.api.codec;

import java.util.List;

/**
 * For the engine, not for jobs: a codec of lists that tells the codec of its elements.
 *
 * @param plain does the work, and stands for this in the hashes that stores record
 */
public record ListCodec<T>(Codec<T> elements, Codec<List<T>> plain) implements Codec<List<T>> {
  @Override
  public Shape shape() {
    return plain.shape();
  }

  @Override
  public void write(RowWriter out, List<T> values) {
    plain.write(out, values);
  }

  @Override
  public List<T> read(RowReader in) {
    return plain.read(in);
  }
}
