package dev.deltaforge.api.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The codec of lists: a true before each element, and a false at the end. */
record ListCodec<T>(Shape shape, Codec<T> elements) implements Codec<List<T>> {
  @Override
  public void write(RowWriter out, List<T> values) {
    for (T value : values) {
      out.writeBoolean(true);
      elements.write(out, value);
    }
    out.writeBoolean(false);
  }

  @Override
  public List<T> read(RowReader in) {
    List<T> values = new ArrayList<>();
    while (in.readBoolean()) {
      values.add(elements.read(in));
    }
    return Collections.unmodifiableList(values);
  }
}
