package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.util.List;

/** Two values, such as a key and its result. */
public record Pair<A, B>(A first, B second) {
  /** Returns the codec that writes one value after the other. */
  public static <A, B> Codec<Pair<A, B>> codec(Codec<A> first, Codec<B> second) {
    return Codec.from(
        new Shape.Struct(
            List.of(
                new Shape.Field("first", first.shape()),
                new Shape.Field("second", second.shape()))),
        (RowWriter out, Pair<A, B> pair) -> {
          first.write(out, pair.first());
          second.write(out, pair.second());
        },
        (RowReader in) -> new Pair<>(first.read(in), second.read(in)));
  }
}
