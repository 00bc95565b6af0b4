package dev.deltaforge.testkit.engine;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** Falsifies a task or its result on the way, without knowing its class. */
final class Tampering extends ObjectOutputStream {
  private final UnaryOperator<Object> replacement;

  private Tampering(ByteArrayOutputStream bytes, UnaryOperator<Object> replacement)
      throws IOException {
    super(bytes);
    this.replacement = replacement;
    enableReplaceObject(true);
  }

  /** Returns a deep copy, in which each part has gone through {@code replacement}. */
  @SuppressWarnings("unchecked") // A copy has the type of its original.
  static <T extends Serializable> T copy(T original, UnaryOperator<Object> replacement) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new Tampering(bytes, replacement)) {
      out.writeObject(original);
      out.flush();
      return (T) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns a replacement that leaves these entries out of every map. */
  static UnaryOperator<Object> dropping(BiPredicate<Object, Object> unwanted) {
    return part -> {
      if (!(part instanceof Map<?, ?> map)) {
        return part;
      }
      Map<?, ?> rest = new HashMap<>(map);
      return rest.entrySet().removeIf(entry -> unwanted.test(entry.getKey(), entry.getValue()))
          ? rest
          : part;
    };
  }

  @Override
  protected Object replaceObject(Object part) {
    return replacement.apply(part);
  }
}
