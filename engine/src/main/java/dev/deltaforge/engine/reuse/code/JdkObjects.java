package dev.deltaforge.engine.reuse.code;

import dev.deltaforge.engine.job.ValueHasher;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.SerializedLambda;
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
              + "|(Hash|LinkedHash|Tree)(Map|Set)|EnumMap|RegularEnumSet|JumboEnumSet|KeyValueHolder"
              + "|Collections\\$(Empty|Singleton)(List|Set|Map)|Collections\\$Unmodifiable\\w*List"
              + "|concurrent\\.(ConcurrentHashMap|CopyOnWriteArrayList))");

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
    } else if (value instanceof Optional<?> optional) {
      return Optional.of(optional.stream().toList());
    } else if (value instanceof AtomicReference<?> reference) {
      return Optional.of(Collections.singletonList(reference.get()));
    } else if (value instanceof Number || value instanceof AtomicBoolean) {
      return Optional.of(List.of(value.toString()));
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Optional.of(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value.getClass().isHidden()) {
      return serializedForm(value).map(JdkObjects::contentsOfLambda);
    } else if (value.getClass() == REVERSED) {
      return Optional.of(List.of(((Comparator<?>) value).reversed()));
    } else if (PLAIN_COLLECTION.matcher(value.getClass().getName()).matches()) {
      return Optional.of(elementsOf(value));
    }
    return ValueHasher.textOf(value).map(List::of);
  }

  /** The JDK's comparators are serializable, which reveals what they have captured. */
  private static Optional<SerializedLambda> serializedForm(Object lambda) {
    List<SerializedLambda> seen = new ArrayList<>();
    try (ObjectOutputStream out =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          {
            enableReplaceObject(true);
          }

          @Override
          protected Object replaceObject(Object written) {
            if (written instanceof SerializedLambda form) {
              seen.add(form);
            }
            return null;
          }
        }) {
      out.writeObject(lambda);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return seen.stream().findFirst();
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
