package dev.deltaforge.api.codec;

import java.util.Optional;
import java.util.function.UnaryOperator;

/** For the engine, not for jobs: derives a codec again in the classes of another module. */
public final class TwinCodecs {
  private TwinCodecs() {}

  /**
   * Returns a codec that writes the same bytes from the other module's classes, and reads straight
   * into those. Returns nothing unless the codec is of a scalar, a record or lists of them.
   */
  @SuppressWarnings("unchecked") // To the compiler, a class and its twin are one type.
  public static <T> Optional<Codec<T>> of(Codec<T> codec, UnaryOperator<Class<?>> twins) {
    if (codec instanceof RecordCodec<T> record) {
      return Optional.of((Codec<T>) Codec.of(twins.apply(record.type())));
    } else if (codec instanceof ListCodec<?> list) {
      return of(list.elements(), twins).map(elements -> (Codec<T>) elements.list());
    }
    return Optional.of(codec).filter(Codecs::isScalar);
  }
}
