package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.Utf8;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@link RowCopier} knows of a class: whether its objects can change, and their parts. */
final class RowClass {
  enum Kind {
    /** Nothing that can be reached from the object ever changes. */
    IMMUTABLE,
    /** A record or a container that always holds the same objects, which may be mutable. */
    FROZEN,
    /**
     * A read-only view of a collection, which whoever made the view can change. The view of a set
     * or a map hides how that compares its keys.
     */
    VIEW,
    /** An array, a {@code BitSet}, or one of the JDK's usual collections. */
    MUTABLE,
    /** Not a record, but all its fields are final. It is immutable if what they hold is. */
    FINAL,
    UNKNOWN
  }

  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Utf8.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class,
          URI.class,
          Locale.class,
          Pattern.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class);

  private static final Set<Class<?>> CONTAINERS =
      Set.of(List.class, Set.class, Map.class, Optional.class);

  private static final Set<Class<?>> FROZEN =
      classesOf(
          Optional.empty(),
          List.of(),
          List.of(1),
          List.of().subList(0, 0),
          Set.of(),
          Set.of(1),
          Map.of(),
          Map.of(1, 1),
          Collections.emptyList(),
          Collections.emptySet(),
          Collections.emptyMap(),
          Collections.singletonList(1),
          Collections.singleton(1),
          Collections.singletonMap(1, 1));

  private static final Set<Class<?>> VIEWS =
      classesOf(
          Collections.unmodifiableList(new ArrayList<>()),
          Collections.unmodifiableList(new LinkedList<>()),
          Collections.unmodifiableSet(new HashSet<>()),
          Collections.unmodifiableMap(new HashMap<>()));

  private static final Set<Class<?>> MUTABLE =
      classesOf(
          new ArrayList<>(),
          new ArrayList<>().subList(0, 0),
          Arrays.asList(),
          new LinkedList<>(),
          new HashSet<>(),
          new LinkedHashSet<>(),
          new TreeSet<>(),
          new HashMap<>(),
          new LinkedHashMap<>(),
          new TreeMap<>(),
          new BitSet());

  private static final ClassValue<RowClass> KNOWN =
      new ClassValue<>() {
        @Override
        protected RowClass computeValue(Class<?> type) {
          return new RowClass(type);
        }
      };

  private final Kind kind;
  private final Field[] fields;
  private final boolean[] isFlat;
  private final boolean[] isOfJdk;
  private final boolean hidesFields;
  private final Constructor<?> constructor;

  private RowClass(Class<?> type) {
    List<Field> open = new ArrayList<>();
    boolean hides = false;
    try {
      if (type.isRecord()) {
        for (RecordComponent component : type.getRecordComponents()) {
          open.add(type.getDeclaredField(component.getName()));
        }
        constructor =
            type.getDeclaredConstructor(open.stream().map(Field::getType).toArray(Class<?>[]::new));
        hides = !constructor.trySetAccessible();
      } else {
        constructor = null;
        hides = !addFields(type, open);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot inspect the record " + type.getName(), e);
    }
    hides |= open.removeIf(field -> !field.trySetAccessible());
    hidesFields = hides;
    fields = open.toArray(Field[]::new);
    isFlat = new boolean[fields.length];
    isOfJdk = new boolean[fields.length];
    for (int i = 0; type.isRecord() && i < fields.length; i++) {
      isFlat[i] = isFlat(fields[i].getGenericType(), new HashSet<>());
      isOfJdk[i] = isContainerOf(fields[i].getGenericType(), RowClass::isValue);
    }
    kind = kindOf(type);
  }

  /** Returns false if some are the JDK's, which one process may have opened and another not. */
  private static boolean addFields(Class<?> type, List<Field> fields) {
    boolean hasAll = true;
    try {
      for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
        for (Field field : owner.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())) {
            hasAll &= !owner.getModule().isNamed() && fields.add(field);
          }
        }
      }
    } catch (NoClassDefFoundError ofOptionalLibrary) {
      return false;
    }
    return hasAll;
  }

  static RowClass of(Class<?> type) {
    return KNOWN.get(type);
  }

  Kind kind() {
    return kind;
  }

  /** Returns whether a record's component is declared as a container of immutable elements. */
  boolean isFlat(int component) {
    return isFlat[component];
  }

  /** Returns whether those elements also have the same classes in all modules. */
  boolean isOfJdk(int component) {
    return isOfJdk[component];
  }

  private static boolean isFlat(Type type, Set<Class<?>> enclosing) {
    return isContainerOf(type, each -> isImmutable(each, enclosing));
  }

  private static boolean isContainerOf(Type type, Predicate<Type> elements) {
    return type instanceof ParameterizedType generic
        && CONTAINERS.contains(generic.getRawType())
        && Stream.of(generic.getActualTypeArguments()).allMatch(elements);
  }

  /** Reads the fields. A record's accessors are the job's code, and may return something else. */
  Object[] partsOf(Object record) {
    Object[] parts = new Object[fields.length];
    try {
      for (int i = 0; i < parts.length; i++) {
        parts[i] = fields[i].get(record);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    return parts;
  }

  /** Returns a record made of these parts, or nothing if its constructor refuses them. */
  Optional<Object> construct(Object[] parts) {
    try {
      return Optional.of(constructor.newInstance(parts));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      return Optional.empty();
    }
  }

  private Kind kindOf(Class<?> type) {
    if (type.isRecord() && hidesFields) {
      return Kind.UNKNOWN;
    } else if (isImmutable(type, new HashSet<>())) {
      return Kind.IMMUTABLE;
    } else if (type.isRecord() || FROZEN.contains(type)) {
      return Kind.FROZEN;
    } else if (VIEWS.contains(type)) {
      return Kind.VIEW;
    } else if (type.isArray() || MUTABLE.contains(type)) {
      return Kind.MUTABLE;
    }
    // What must be closed has state outside the heap.
    boolean isFinal =
        !hidesFields
            && !type.getModule().isNamed()
            && !AutoCloseable.class.isAssignableFrom(type)
            && Stream.of(fields).allMatch(field -> Modifier.isFinal(field.getModifiers()));
    return isFinal ? Kind.FINAL : Kind.UNKNOWN;
  }

  private static boolean isImmutable(Type type, Set<Class<?>> seen) {
    if (type instanceof ParameterizedType generic) {
      return generic.getRawType() == Optional.class && isFlat(generic, seen);
    } else if (!(type instanceof Class<?> plain)) {
      return false;
    } else if (plain.isRecord()) {
      return !seen.add(plain)
          || Stream.of(plain.getRecordComponents())
              .allMatch(each -> isImmutable(each.getGenericType(), seen));
    } else {
      return plain.isPrimitive() || Enum.class.isAssignableFrom(plain) || isValue(plain);
    }
  }

  static boolean isValue(Type type) {
    return type instanceof Class<?> plain
        && (VALUES.contains(plain)
            || (!plain.isArray() && plain.getPackageName().equals("java.time")));
  }

  private static Set<Class<?>> classesOf(Object... examples) {
    return Stream.of(examples).map(Object::getClass).collect(Collectors.toUnmodifiableSet());
  }
}
