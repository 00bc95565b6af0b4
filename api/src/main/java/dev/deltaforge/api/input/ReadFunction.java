package dev.deltaforge.api.input;

import dev.deltaforge.api.codec.Codec;
import java.util.function.Function;

/** The function by which an input is read, as {@link Input#readAs} declares it. */
public final class ReadFunction<T, R> {
  private final Class<R> result;
  private final Function<? super T, ? extends R> function;

  /** Transient, so that it adds nothing to the plan's hash. */
  private final transient ClassLoader loader = Thread.currentThread().getContextClassLoader();

  ReadFunction(Class<R> result, Function<? super T, ? extends R> function) {
    var unused = Codec.of(result);
    this.result = result;
    this.function = function;
  }

  public Class<R> result() {
    return result;
  }

  public Function<? super T, ? extends R> function() {
    return function;
  }

  /** Returns the loader of the module that declared it. */
  public ClassLoader loader() {
    return loader;
  }
}
