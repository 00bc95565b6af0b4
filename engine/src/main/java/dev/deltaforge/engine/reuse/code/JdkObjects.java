package dev.deltaforge.engine.reuse.code;

import dev.deltaforge.engine.job.SerialForm;
import dev.deltaforge.engine.job.ValueHasher;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads the JDK's objects, whose fields are closed to us, where their methods reveal everything.
 */
final class JdkObjects {
  private static final Set<Class<?>> BOXES =
      Set.of(
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  /** An unmodifiable view of a set or a map is not among them, as it can hide a comparator. */
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(ArrayList|LinkedList|ArrayDeque|Arrays\\$ArrayList|ImmutableCollections\\$.*"
              + "|(Hash|Tree)(Map|Set)|LinkedHashSet|KeyValueHolder"
              + "|Collections\\$(Empty|Singleton)(List|Set|Map)"
              + "|concurrent\\.(ConcurrentHashMap|CopyOnWriteArrayList))");

  /**
   * Their texts or elements leave something out: a pattern's flags, nanoseconds, a variant, an
   * empty set's type, access order, the class of the list behind a view, or an accumulator's
   * function.
   */
  private static final Pattern HIDES_STATE =
      Pattern.compile(
          "java\\.(sql\\.Timestamp|util\\.(regex\\.Pattern|Locale|EnumMap|(Regular|Jumbo)EnumSet"
              + "|LinkedHashMap|Collections\\$Unmodifiable\\w*List|concurrent\\.atomic\\.\\w+Accumulator))");

  private static final Pattern STATELESS_BASE =
      Pattern.compile(
          "java\\.lang\\.(Object|Record|Enum|Number)"
              + "|java\\.util\\.Abstract(Collection|List|Set|Map|Queue|SequentialList)");

  private static final Pattern LOGGER =
      Pattern.compile(
          "(java\\.util\\.logging\\.|java\\.lang\\.System\\$|org\\.slf4j\\.|org\\.apache\\.logging\\.log4j\\.)Logger");

  private static final List<Object> SINGLETONS =
      List.of(
          Function.identity(),
          UnaryOperator.identity(),
          Comparator.reverseOrder(),
          String.CASE_INSENSITIVE_ORDER);

  private static final Class<?> REVERSED = String.CASE_INSENSITIVE_ORDER.reversed().getClass();

  private JdkObjects() {}

  static boolean isJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  static boolean isBoxed(Object value) {
    return BOXES.contains(value.getClass());
  }

  /** Returns whether a subclass's own fields say all about an instance. */
  static boolean isStatelessBase(Class<?> type) {
    return STATELESS_BASE.matcher(type.getName()).matches();
  }

  static boolean isLogger(Class<?> type) {
    return LOGGER.matcher(type.getName()).matches();
  }

  static String kindOf(Object value) {
    return value.getClass().isHidden() ? "lambda" : value.getClass().getName();
  }

  /** Returns all that the object consists of, or nothing if that cannot be known. */
  static Optional<List<?>> contentsOf(Object value) {
    for (int i = 0; i < SINGLETONS.size(); i++) {
      if (SINGLETONS.get(i) == value) {
        return Optional.of(List.of(i));
      }
    }
    if (value.getClass() == Object.class) {
      return Optional.of(List.of());
    } else if (HIDES_STATE.matcher(value.getClass().getName()).matches()) {
      SerialForm form = SerialForm.of(value);
      return Optional.of(
          Stream.concat(Stream.of(form.primitives()), form.objects().stream()).toList());
    } else if (value instanceof TemporalAccessor && !(value instanceof Serializable)) {
      // What a formatter has parsed, whose text omits a leap second or a day's overflow.
      return Optional.empty();
    } else if (value instanceof Optional<?> optional) {
      return Optional.of(optional.stream().toList());
    } else if (value instanceof AtomicReference<?> reference) {
      return Optional.of(Collections.singletonList(reference.get()));
    } else if (value instanceof Number || value instanceof AtomicBoolean) {
      return Optional.of(List.of(value.toString()));
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Optional.of(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value.getClass().isHidden()) {
      // The JDK's comparators are serializable, which reveals what they have captured.
      return value instanceof Serializable
              && SerialForm.of(value).written() instanceof SerializedLambda lambda
          ? Optional.of(contentsOfLambda(lambda))
          : Optional.empty();
    } else if (value.getClass() == REVERSED) {
      return Optional.of(List.of(((Comparator<?>) value).reversed()));
    } else if (PLAIN_COLLECTION.matcher(value.getClass().getName()).matches()) {
      return Optional.of(elementsOf(value));
    }
    return ValueHasher.textOf(value).map(List::of);
  }

  /** Returns all that a formatter's methods reveal. Its own text is only its pattern. */
  static String settingsOf(DateTimeFormatter formatter) {
    return Arrays.asList(
            formatter,
            formatter.getLocale().toLanguageTag(),
            formatter.getZone(),
            formatter.getChronology(),
            formatter.getDecimalStyle(),
            formatter.getResolverStyle(),
            Stream.ofNullable(formatter.getResolverFields())
                .flatMap(Set::stream)
                .map(String::valueOf)
                .sorted()
                .toList())
        .toString();
  }

  private static List<Object> contentsOfLambda(SerializedLambda lambda) {
    List<Object> contents = new ArrayList<>();
    contents.add(lambda.getImplClass() + "." + lambda.getImplMethodName());
    for (int i = 0; i < lambda.getCapturedArgCount(); i++) {
      contents.add(lambda.getCapturedArg(i));
    }
    return contents;
  }

  /**
   * Returns them in their order, which a job may rely on. That of {@code Set.of} and {@code Map.of}
   * differs in each process, so these are sorted if their keys are strings, numbers or enums.
   */
  private static List<Object> elementsOf(Object collection) {
    List<Object> keys =
        new ArrayList<>(
            collection instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) collection);
    if (!(collection instanceof List) && collection.getClass().getName().contains("Immutable")) {
      keys.sort(Comparator.comparing(key -> ValueHasher.textOf(key).orElse("")));
    }
    List<Object> elements = new ArrayList<>(keys);
    if (collection instanceof Map<?, ?> map) {
      Map<Object, Object> byIdentity = new IdentityHashMap<>(map);
      keys.forEach(key -> elements.add(byIdentity.get(key)));
    }
    if (collection instanceof SortedMap<?, ?> sorted) {
      elements.add(sorted.comparator());
    } else if (collection instanceof SortedSet<?> sorted) {
      elements.add(sorted.comparator());
    }
    return elements;
  }
}
