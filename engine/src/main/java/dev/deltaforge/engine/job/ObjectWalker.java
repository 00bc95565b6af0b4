package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.ListCodec;
import java.io.File;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Currency;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Takes the objects that a job holds apart, and hashes their parts. A subclass is a policy, which
 * says what counts of each part. See {@link ValueHasher}.
 *
 * <p>Stores record the plan's hash, so what this class writes for it is part of their format.
 */
public abstract class ObjectWalker {
  private static final Pattern INLINE_FLAG = Pattern.compile("\\(\\?[-idmsuxU]+\\)");
  private static final String WITHOUT_FLAGS = SerialForm.of(INLINE_FLAG).primitives();

  /** Besides strings and boxes, the JDK's types whose text says all about them. */
  private static final List<Class<?>> PRINTABLE =
      List.of(
          BigInteger.class,
          BigDecimal.class,
          MathContext.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          BitSet.class,
          UUID.class,
          URI.class,
          File.class,
          Path.class,
          Locale.class,
          Currency.class,
          Charset.class,
          ZoneId.class,
          TemporalAccessor.class,
          TemporalAmount.class,
          StringBuilder.class);

  // A dictionary has millions of objects, but few classes.
  private final Map<Class<?>, List<Field>> fields = new IdentityHashMap<>();
  private final HashStream64 pair = start("");

  /** Hashes a reference. The policy decides when the object goes to {@link #hashParts}. */
  protected abstract long hashOf(Object value);

  /** Returns false if a collection, an entry or an optional must be read by its fields instead. */
  protected abstract boolean goesByElements(Object value);

  /** Returns a map's or a collection's elements in the order that counts, or empty if none does. */
  protected abstract Optional<Collection<?>> inOrder(Object container, Collection<?> elements);

  /** Names the class of an object that is about to be read by its fields. */
  protected abstract String kindOf(Class<?> type);

  /** Returns what counts in place of the fields of this class and its superclasses, if anything. */
  protected abstract Optional<List<?>> insteadOfFields(Class<?> type, Object value);

  protected abstract boolean counts(Field field);

  protected abstract void addField(Field field, Object owner, HashStream64 out);

  /** Hashes one object, with {@link #hashOf} for each that it refers to. */
  protected final long hashParts(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof ListCodec<?> lists) {
      return hashParts(lists.plain());
    } else if (type.isArray()) {
      return hashArray(value);
    } else if ((type.isRecord() && !isJdk(type)) || !goesByElements(value)) {
      return hashFields(value);
    } else if (value instanceof Optional<?> optional) {
      return start("optional").putLong(hashOf(optional.orElse(null))).getAsLong();
    } else if (value instanceof Map<?, ?> map) {
      return hashElements(map, map.entrySet());
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return hashEntry(entry);
    }
    return value instanceof Collection<?> all ? hashElements(all, all) : hashFields(value);
  }

  /** A lambda's fields are the values that it captured. */
  final long hashFields(Object value) {
    HashStream64 out = start(kindOf(value.getClass()));
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      Optional<List<?>> rest = insteadOfFields(type, value);
      if (rest.isPresent()) {
        rest.get().forEach(part -> out.putLong(hashOf(part)));
        break;
      }
      fields.computeIfAbsent(type, this::fieldsThatCount).forEach(it -> addField(it, value, out));
    }
    return out.getAsLong();
  }

  /** Reflection promises no order. */
  private List<Field> fieldsThatCount(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && counts(field))
        .sorted(Comparator.comparing(Field::getName))
        .toList();
  }

  private long hashArray(Object array) {
    if (array instanceof byte[] bytes) {
      return start("bytes").putByteArray(bytes).getAsLong();
    }
    HashStream64 out = start(array.getClass().getName());
    if (array instanceof double[] doubles) {
      out.putDoubles(doubles);
    } else if (array instanceof long[] longs) {
      out.putLongs(longs);
    } else if (array instanceof float[] floats) {
      IntStream.range(0, floats.length).forEach(i -> out.putDouble(floats[i]));
    } else if (array instanceof int[] ints) {
      Arrays.stream(ints).forEach(out::putLong);
    } else {
      for (int i = 0; i < Array.getLength(array); i++) {
        out.putLong(hashOf(Array.get(array, i)));
      }
    }
    return out.getAsLong();
  }

  private long hashElements(Object container, Collection<?> elements) {
    Optional<Collection<?>> order = inOrder(container, elements);
    long sum = 0;
    for (Object it : order.orElse(elements)) {
      // Some maps reuse one entry object, so the policy must not remember it.
      boolean isEntry = it instanceof Map.Entry && (container instanceof Map || goesByElements(it));
      long hash = isEntry ? hashEntry((Map.Entry<?, ?>) it) : hashOf(it);
      sum = order.isEmpty() ? sum + hash : hashPair("after", sum, hash);
    }
    return start("elements").putLong(sum).getAsLong();
  }

  private long hashEntry(Map.Entry<?, ?> entry) {
    return hashPair("entry", hashOf(entry.getKey()), hashOf(entry.getValue()));
  }

  private long hashPair(String kind, long first, long second) {
    return pair.reset().putString(kind).putLong(first).putLong(second).getAsLong();
  }

  /** Returns the text of a value that has one which says all about it. */
  public static Optional<String> textOf(Object value) {
    if (value == null) {
      return Optional.of("null");
    } else if (isStringOrBox(value)) {
      return Optional.of(value.getClass().getName() + " " + value);
    } else if (value instanceof Enum<?> constant) {
      return Optional.of(constant.getDeclaringClass().getName() + "." + constant.name());
    } else if (value instanceof Class<?> type) {
      return Optional.of("class " + nameOf(type));
    } else if (value instanceof Pattern pattern) {
      return Optional.of(
          "pattern " + pattern.flags() + " " + pattern.pattern() + lostFlags(pattern));
    } else if (value instanceof Timestamp time && time.getNanos() % 1_000_000 != 0) {
      return Optional.of("date " + time.getTime() + " " + time.getNanos());
    } else if (value instanceof Date date) {
      return Optional.of("date " + date.getTime());
    }
    for (Class<?> printable : PRINTABLE) {
      if (printable.isInstance(value) && isJdk(value.getClass())) {
        return Optional.of(printable.getName() + " " + value);
      }
    }
    return Optional.empty();
  }

  /**
   * {@link Pattern#flags} gives those at the pattern's end, which an inline flag may have changed.
   * Other patterns get no suffix, since a stored job's identity must stay what it is.
   */
  private static String lostFlags(Pattern pattern) {
    if (!INLINE_FLAG.matcher(pattern.pattern()).find()) {
      return "";
    }
    String form = SerialForm.of(pattern).primitives();
    return form.equals(WITHOUT_FLAGS) ? "" : " " + form;
  }

  /** The names of lambdas' and proxies' classes hold numbers that differ between processes. */
  protected static String nameOf(Class<?> type) {
    if (type.isHidden()) {
      return Lambdas.methodOf(type)
          .map(Object::toString)
          .orElseGet(() -> "lambda in " + type.getNestHost().getName());
    }
    return Proxy.isProxyClass(type) ? "proxy" : type.getName();
  }

  protected static boolean isStringOrBox(Object value) {
    return value instanceof String
        || value instanceof Boolean
        || value instanceof Character
        || (value instanceof Number && value.getClass().getPackageName().equals("java.lang"));
  }

  /** Asks for the module, and not for access, since Spark opens some of the JDK's packages. */
  protected static boolean isJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  protected static HashStream64 start(String kind) {
    return Hashing.xxh3_64().hashStream().putString(kind);
  }
}
