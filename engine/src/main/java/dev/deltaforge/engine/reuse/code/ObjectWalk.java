package dev.deltaforge.engine.reuse.code;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.job.Lambdas;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;

/**
 * Hashes a graph of objects exactly, including which references are the same, and tells a {@link
 * Reach} of their classes and lambdas.
 *
 * <p>Unlike {@link ValueHasher}, it looks into libraries' objects and transient fields, and an
 * object that it cannot look into is a doubt. It can afford to, because a difference that is not
 * really there costs only a rebuild.
 */
final class ObjectWalk {
  private final ClassLoader loader;
  private final Reach reach;
  private final HashStream64 out = Hashing.xxh3_64().hashStream();
  private final Map<Object, Integer> numbers = new IdentityHashMap<>();
  private final Deque<Object> unread = new ArrayDeque<>();

  /** The static field that is being walked, or null. */
  private Field origin;

  private boolean metClosedFunction;

  ObjectWalk(ClassLoader loader, Reach reach) {
    this.loader = loader;
    this.reach = reach;
  }

  long hash() {
    return out.getAsLong();
  }

  /**
   * Returns whether it has met a function whose parts it cannot see, as one from {@code andThen}.
   */
  boolean metClosedFunction() {
    return metClosedFunction;
  }

  void add(Object root) {
    refer(root);
    while (!unread.isEmpty()) {
      read(unread.remove());
    }
  }

  void addStatic(Field field) {
    origin = field;
    out.putString(field.toString());
    Object value = valueOf(field, null);
    boolean isFinal = Modifier.isFinal(field.getModifiers());
    if (isFinal && value instanceof DateTimeFormatter formatter) {
      // Some of its parts cannot be read. The initializer that chose them is hashed, and it is
      // immutable.
      add(JdkObjects.settingsOf(formatter));
    } else {
      add(isFinal && JdkObjects.isLogger(field.getType()) ? null : value);
    }
    origin = null;
  }

  private void refer(Object value) {
    if (value == null || value instanceof String || JdkObjects.isBoxed(value)) {
      out.putString(value == null ? "" : value.getClass().getName())
          .putString(String.valueOf(value));
    } else {
      Integer number = numbers.putIfAbsent(value, numbers.size());
      out.putString("#").putInt(number == null ? -1 : number);
      if (number == null) {
        unread.add(value);
      }
    }
  }

  private void read(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof Node) {
      // A function can hold a step, as a zip's does, but can only compare it with another.
      return;
    } else if (value instanceof Class<?> literal) {
      out.putString(literal.getName());
      reach.mention(Type.getInternalName(literal));
    } else if (type.isArray()) {
      readArray(value);
    } else if (JdkObjects.isJdk(type)) {
      readJdk(value);
    } else {
      out.putString(type.isHidden() ? lambda(type) : type.getName());
      readFields(value);
    }
  }

  private void readArray(Object array) {
    out.putString(array.getClass().getName()).putInt(Array.getLength(array));
    if (array instanceof byte[] bytes) {
      out.putBytes(bytes);
    } else {
      for (int i = 0; i < Array.getLength(array); i++) {
        refer(Array.get(array, i));
      }
    }
  }

  private void readJdk(Object value) {
    Optional<List<?>> contents = JdkObjects.contentsOf(value);
    if (contents.isEmpty()) {
      doubt(value.getClass());
      return;
    }
    out.putString(JdkObjects.kindOf(value)).putInt(contents.get().size());
    contents.get().forEach(this::refer);
  }

  private void readFields(Object value) {
    if (value instanceof Enum<?> constant) {
      out.putString(constant.name()).putInt(constant.ordinal());
    }
    if (!value.getClass().isHidden()) {
      reach.instantiate(Type.getInternalName(value.getClass()));
    }
    Class<?> type = value.getClass();
    for (; !JdkObjects.isJdk(type); type = type.getSuperclass()) {
      boolean isOurs = type.getClassLoader() != loader;
      Field[] fields = type.getDeclaredFields();
      Arrays.sort(fields, Comparator.comparing(Field::getName));
      for (Field field : fields) {
        // A record's codec has method handles, which follow from the record's class.
        boolean skipped = isOurs && field.getType() == MethodHandle.class;
        if (!Modifier.isStatic(field.getModifiers()) && !skipped) {
          out.putString(field.getName()).putString(field.getType().getName());
          refer(valueOf(field, value));
        }
      }
    }
    if (!JdkObjects.isStatelessBase(type)) {
      doubt(type);
    }
  }

  /** The API's own lambdas are told apart by their class, interface and captured values. */
  private String lambda(Class<?> type) {
    Arrays.stream(type.getInterfaces()).map(Type::getInternalName).forEach(reach::instantiate);
    String interfaces = Arrays.toString(type.getInterfaces());
    Optional<MethodHandleInfo> called = Lambdas.methodOf(type);
    if (called.isEmpty()) {
      if (!Jars.isApi(Type.getInternalName(type.getNestHost()))) {
        doubt(type.getNestHost());
      }
      return interfaces + type.getNestHost().getName();
    }
    MethodHandleInfo method = called.get();
    return interfaces
        + reach.lambda(
            new Handle(
                method.getReferenceKind(),
                Type.getInternalName(method.getDeclaringClass()),
                method.getName(),
                method.getMethodType().toMethodDescriptorString(),
                method.getDeclaringClass().isInterface()));
  }

  private void doubt(Class<?> type) {
    metClosedFunction |= type.isHidden();
    String holder =
        origin == null
            ? "its functions hold"
            : "the static field %s.%s holds"
                .formatted(origin.getDeclaringClass().getSimpleName(), origin.getName());
    String what =
        type.isHidden() ? "function made by " + type.getNestHost().getName() : type.getName();
    reach.doubt("%s a %s, which cannot be compared".formatted(holder, what));
  }

  private static Object valueOf(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new AssertionError("The field was just made accessible.", e);
    }
  }
}
