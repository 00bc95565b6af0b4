package dev.deltaforge.lifecycle.costly;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.job.Lambdas;
import dev.deltaforge.engine.job.LocalPlaces;
import dev.deltaforge.engine.job.ObjectWalker;
import dev.deltaforge.guard.HttpClients;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/**
 * Hashes the objects that {@code define} has left for a function, and adds their classes to a
 * {@link CodeWalk}. Unlike the hash of a plan, it skips nothing that could hold a prompt: it throws
 * at an object that it cannot read.
 */
final class ValueWalk {
  /** The JDK's types that carry a call, and have no say in its answer. */
  private static final List<Class<?>> CARRIERS =
      List.of(System.Logger.class, java.util.logging.Logger.class, Semaphore.class, Lock.class);

  /**
   * Collections that are nothing but their elements. A view may wrap code of the job's, and a
   * concurrent queue may lead to a thread that gives the answers.
   */
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(\\w*(List|Set|Map)|ArrayDeque|Properties|concurrent\\.\\w+(List|Set|Map)"
              + "|(ImmutableCollections|Arrays)\\$\\w+|Collections\\$(Empty|Singleton)\\w+)");

  private static final int DEEPEST = 200;

  private final CodeWalk code;
  private final Map<Object, Long> hashes = new IdentityHashMap<>();
  private int depth;

  /** An object has contents that cannot be compared. */
  static final class OpaqueException extends Exception {
    private static final long serialVersionUID = 1;

    OpaqueException(Object what) {
      super(what.toString());
    }
  }

  ValueWalk(CodeWalk code) {
    this.code = code;
  }

  long hashOf(Object value) throws OpaqueException {
    Optional<String> text = ObjectWalker.textOf(value);
    if (value instanceof Class<?> type) {
      code.addClass(Type.getInternalName(type));
    }
    if (text.isPresent() && (value == null || isJdk(value.getClass()))) {
      return start(LocalPlaces.removeFrom(text.get())).getAsLong();
    }
    // Within a cycle, an object stands for itself by its depth.
    Long known = hashes.putIfAbsent(value, (long) depth);
    if (known != null) {
      return known;
    } else if (++depth > DEEPEST) {
      throw new OpaqueException(value.getClass());
    }
    long hash =
        value.getClass().isArray()
            ? hashArray(value)
            : isJdk(value.getClass()) ? hashOfJdk(value) : hashFields(value);
    depth--;
    hashes.put(value, hash);
    return hash;
  }

  /** Hashes a field of an object, or with null a static field. */
  long hashOf(Field field, Object owner) throws OpaqueException {
    try {
      field.setAccessible(true);
      return hashOf(field.get(owner));
    } catch (IllegalAccessException e) {
      throw new AssertionError("The field was just made accessible.", e);
    }
  }

  private long hashFields(Object value) throws OpaqueException {
    Class<?> type = value.getClass();
    HashStream64 out = start(addCodeOf(type));
    if (value instanceof Enum<?> constant) {
      out.putString(constant.name());
    }
    for (; !isJdk(type); type = type.getSuperclass()) {
      Field[] fields = type.getDeclaredFields();
      Arrays.sort(fields, Comparator.comparing(Field::getName));
      for (Field field : fields) {
        if (!Modifier.isStatic(field.getModifiers())) {
          out.putLong(hashOf(field, value));
        }
      }
    }
    if (type != Object.class && type != Record.class && type != Enum.class) {
      throw new OpaqueException(type);
    }
    return out.getAsLong();
  }

  /** Returns a name for the class that is the same in each process. */
  private String addCodeOf(Class<?> type) throws OpaqueException {
    if (!type.isHidden()) {
      code.addClass(Type.getInternalName(type));
      return type.getName();
    }
    MethodHandleInfo method = Lambdas.methodOf(type).orElseThrow(() -> new OpaqueException(type));
    String owner = Type.getInternalName(method.getDeclaringClass());
    Arrays.stream(type.getInterfaces()).map(Type::getInternalName).forEach(code::addClass);
    if (method.getReferenceKind() != MethodHandleInfo.REF_invokeStatic) {
      code.addClass(owner);
    }
    String descriptor = method.getMethodType().toMethodDescriptorString();
    return owner + code.addMethod(owner, method.getName(), descriptor) + descriptor;
  }

  private long hashOfJdk(Object value) throws OpaqueException {
    HashStream64 out = start(value.getClass().getName());
    if (value instanceof Properties properties) {
      // Its defaults are not among its entries.
      for (String name : properties.stringPropertyNames()) {
        out.putString(name).putString(properties.getProperty(name));
      }
    } else if (value instanceof SortedMap<?, ?> sorted) {
      out.putLong(hashOf(sorted.comparator()));
    } else if (value instanceof SortedSet<?> sorted) {
      out.putLong(hashOf(sorted.comparator()));
    }
    // Set.of and Map.of have another order in each process.
    boolean isShuffled = value.getClass().getName().matches(".*ImmutableCollections.(Set|Map).*");
    long sum = 0;
    for (Object part : partsOf(value)) {
      long hash =
          value instanceof Map && part instanceof Map.Entry<?, ?> entry
              ? start("")
                  .putLong(hashOf(entry.getKey()))
                  .putLong(hashOf(entry.getValue()))
                  .getAsLong()
              : hashOf(part);
      sum += hash;
      out.putLong(isShuffled ? 0 : hash);
    }
    return out.putLong(sum).getAsLong();
  }

  private static Collection<?> partsOf(Object value) throws OpaqueException {
    boolean isPlain = PLAIN_COLLECTION.matcher(value.getClass().getName()).matches();
    if (isPlain && value instanceof Collection<?> elements) {
      return elements;
    } else if (isPlain && value instanceof Map<?, ?> map) {
      return map.entrySet();
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (value instanceof AtomicReference<?> reference) {
      return Optional.ofNullable(reference.get()).stream().toList();
    } else if (value instanceof Number || value instanceof AtomicBoolean) {
      return List.of(value.toString());
    } else if (isHttpClient(value)) {
      return HttpClients.settingsOf(value).orElseThrow(() -> new OpaqueException(value.getClass()));
    } else if (value.getClass() == Object.class
        || CARRIERS.stream().anyMatch(it -> it.isInstance(value))) {
      return List.of();
    }
    throw new OpaqueException(value.getClass());
  }

  private long hashArray(Object array) throws OpaqueException {
    HashStream64 out = start(array.getClass().getName());
    if (array instanceof byte[] bytes) {
      out.putByteArray(bytes);
    } else if (array instanceof float[] floats) {
      out.putFloatArray(floats);
    } else if (array instanceof double[] doubles) {
      out.putDoubleArray(doubles);
    } else {
      for (int i = 0; i < Array.getLength(array); i++) {
        out.putLong(hashOf(Array.get(array, i)));
      }
    }
    return out.getAsLong();
  }

  private static boolean isHttpClient(Object value) {
    Class<?> parent = value.getClass().getSuperclass();
    return parent != null && parent.getName().equals("java.net.http.HttpClient");
  }

  private static boolean isJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  private static HashStream64 start(String kind) {
    return Hashing.xxh3_64().hashStream().putString(kind);
  }
}
