package dev.deltaforge.lifecycle.codehash;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.Lambdas;
import dev.deltaforge.engine.job.ObjectWalker;
import dev.deltaforge.engine.watch.FileHashes;
import dev.deltaforge.engine.watch.JdkInternals;
import java.io.File;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.CodeSource;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;

/**
 * The policy for a step's signature, which must miss no change. It also counts which references are
 * the same, and tells a {@link ReachableCode} of the classes and lambdas that it meets.
 *
 * <p>It looks into libraries' objects and transient fields, and an object that it cannot look into
 * is an unknown dependency. It can afford to be strict, because a false difference costs only a
 * backfill.
 */
final class ObjectWalk extends ObjectWalker {
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(ArrayList|LinkedList|ArrayDeque|Arrays\\$ArrayList|ImmutableCollections\\$.*"
              + "|(Hash|Tree)(Map|Set)|LinkedHashSet"
              + "|Collections\\$(Empty|Singleton)(List|Set|Map)"
              + "|concurrent\\.(ConcurrentHashMap|CopyOnWriteArrayList))");

  /** Their order follows from hash codes, and those of enums, for one, differ between processes. */
  private static final Pattern HASH_TABLE =
      Pattern.compile(
          "java\\.util\\.(Hash(Map|Set)|concurrent\\.ConcurrentHashMap|ImmutableCollections\\$(Set|Map).*)");

  private final ClassLoader loader;
  private final ReachableCode reachable;
  private final HashStream64 out = Hashing.xxh3_64().hashStream();
  private final Map<Object, Integer> numbers = new IdentityHashMap<>();
  private final Deque<Object> unread = new ArrayDeque<>();
  private final List<Field> statics = new ArrayList<>();

  /** Has the class of every object that it has read. */
  private final Map<Class<?>, Boolean> logging = new IdentityHashMap<>();

  private final Map<Class<?>, Long> foreign = new IdentityHashMap<>();

  /** The static field that is being walked, or null. */
  private Field origin;

  private boolean metClosedFunction;
  private boolean metClosedObject;
  private long strings;
  private final HashStream64 plain = Hashing.xxh3_64().hashStream();

  /** Whether the object that is being read is a time. */
  private boolean inTime;

  /** Gives the elements of hash tables an order; or null, if their own order counts. */
  private ToLongFunction<Object> rank;

  private Predicate<Class<?>> leftOut = type -> false;

  ObjectWalk(ClassLoader loader, ReachableCode reachable) {
    this.loader = loader;
    this.reachable = reachable;
  }

  /**
   * Returns a walk of objects but not their code, whose hash is the same in any process and thread
   * that has the same values.
   */
  static ObjectWalk inAnyProcess(
      ClassLoader loader, ToLongFunction<Object> rank, Predicate<Class<?>> leftOut) {
    var unread = new ReachableCode(new Jars(List.of(), ""), new StaticWrites(), Set.of());
    ObjectWalk walk = new ObjectWalk(loader, unread);
    walk.rank = rank;
    walk.leftOut = leftOut;
    return walk;
  }

  long hash() {
    return out.getAsLong();
  }

  /** Hashes the values that it has met, but for those that may be readings of a clock. */
  long plain() {
    return plain.getAsLong();
  }

  /** Hashes only the strings that it has met, in no order. */
  long strings() {
    return strings;
  }

  /**
   * Returns whether it has met a function whose parts it cannot see, as one from {@code
   * Collectors}.
   */
  boolean metClosedFunction() {
    return metClosedFunction;
  }

  /** Returns whether it has met an object that it cannot look into, or one of these classes. */
  boolean metClosedObjectOr(Predicate<Class<?>> classes) {
    return metClosedObject || logging.keySet().stream().anyMatch(classes);
  }

  /** Returns the objects that both walks have met, other than strings and numbers. */
  List<Object> metAlsoBy(ObjectWalk other) {
    return numbers.keySet().stream().filter(other.numbers::containsKey).toList();
  }

  /** Returns the fields of the job's classes by which it has come to the other walk's objects. */
  Set<Member> fieldsInto(ObjectWalk other) {
    Set<Member> fields = new HashSet<>();
    BiConsumer<Field, Object> look =
        (field, object) -> {
          if (other.numbers.containsKey(JdkInternals.valueOf(field, object))) {
            fields.add(
                new Member(
                    Type.getInternalName(field.getDeclaringClass()),
                    field.getName(),
                    Type.getDescriptor(field.getType())));
          }
        };
    statics.forEach(field -> look.accept(field, null));
    Map<Class<?>, List<Field>> declared = new IdentityHashMap<>();
    for (Object object : numbers.keySet()) {
      for (Class<?> type = object.getClass();
          type != null && type.getClassLoader() == loader;
          type = type.getSuperclass()) {
        declared
            .computeIfAbsent(type, ObjectWalk::referencesOf)
            .forEach(it -> look.accept(it, object));
      }
    }
    return fields;
  }

  private static List<Field> referencesOf(Class<?> type) {
    try {
      return Arrays.stream(type.getDeclaredFields())
          .filter(it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive())
          .toList();
    } catch (LinkageError ofAMissingLibrary) {
      return List.of();
    }
  }

  void add(Object root) {
    out.putLong(hashOf(root));
    while (!unread.isEmpty()) {
      Object next = unread.remove();
      inTime = next instanceof Temporal || next instanceof Duration || next instanceof Date;
      read(next);
      inTime = false;
    }
  }

  void addStatic(Field field) {
    origin = field;
    out.putString(field.toString());
    add(JdkInternals.valueOf(field, null));
    statics.add(field);
    origin = null;
  }

  /** An object counts by its number here, and is read later, so no chain is too long. */
  @Override
  protected long hashOf(Object value) {
    if (value == null || isStringOrBox(value)) {
      long hash =
          value instanceof Double || value instanceof Float
              ? start(value.getClass().getName())
                  .putDouble(((Number) value).doubleValue())
                  .getAsLong()
              : Hashing.xxh3_64().hashCharsToLong(textOf(value).orElseThrow());
      if (!inTime && !(value instanceof Long)) {
        plain.putLong(hash);
      }
      if (!inTime && value instanceof String text) {
        strings += hash;
        noteName(text);
      }
      return hash;
    } else if (numbers.putIfAbsent(value, numbers.size()) == null) {
      unread.add(value);
    }
    return numbers.get(value);
  }

  private void noteName(String text) {
    if (rank == null) {
      reachable.files().add(text);
    }
  }

  private void read(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof File || value instanceof Path || value instanceof URI) {
      noteName(value instanceof URI uri ? String.valueOf(uri.getPath()) : value.toString());
    }
    if (leftOut.test(type)) {
      out.putString(type.getName());
    } else if (value instanceof Class<?> literal) {
      out.putString(rank == null ? literal.getName() : nameOf(literal));
      checkFromJars(literal);
      Type named = Type.getType(literal);
      reachable.mention((literal.isArray() ? named.getElementType() : named).getInternalName());
    } else if (logging.computeIfAbsent(type, it -> Libraries.isLogging(Type.getInternalName(it)))
        || (value instanceof System.Logger && isJdk(type))) {
      readLogging(value);
    } else if (type.isArray() || goesByElements(value)) {
      out.putString(type.getName()).putLong(hashOf(type.getComponentType()));
      out.putLong(hashOf(value instanceof SortedMap<?, ?> map ? map.comparator() : null));
      out.putLong(hashOf(value instanceof SortedSet<?> set ? set.comparator() : null));
      long parts = hashParts(value);
      out.putLong(parts);
      plain.putLong(type.isArray() && type.getComponentType().isPrimitive() ? parts : 0);
    } else if (!(value instanceof Node)) {
      // A function can hold a step, as a zip's does, but can only compare it with another.
      out.putLong(hashParts(value));
    }
  }

  /**
   * Only a logger's name counts. Code that asks it anything else is an unknown dependency in
   * itself.
   */
  private void readLogging(Object value) {
    try {
      Method name = value.getClass().getMethod("getName");
      out.putString("logger").putString(String.valueOf(JdkInternals.call(name, value)));
    } catch (ReflectiveOperationException e) {
      unknownDependency(value.getClass());
    }
  }

  /** An entry is more than its key and value, since it leads to the next in its bucket. */
  @Override
  protected boolean goesByElements(Object value) {
    return (value instanceof Collection || value instanceof Map)
        && PLAIN_COLLECTION.matcher(value.getClass().getName()).matches();
  }

  /** A job may rely on any order. That of {@code Set.of} and {@code Map.of} varies by process. */
  @Override
  protected Optional<Collection<?>> inOrder(Object container, Collection<?> elements) {
    if (rank != null && HASH_TABLE.matcher(container.getClass().getName()).matches()) {
      return Optional.of(
          elements.stream()
              .map(it -> Map.entry(rankOf(container, it), Optional.ofNullable(it)))
              .sorted(Map.Entry.comparingByKey())
              .map(it -> it.getValue().orElse(null))
              .toList());
    } else if (container instanceof List || !container.getClass().getName().contains("Immutable")) {
      return Optional.of(elements);
    }
    Function<Object, String> key =
        it -> textOf(container instanceof Map ? ((Map.Entry<?, ?>) it).getKey() : it).orElse("");
    return Optional.of(elements.stream().sorted(Comparator.comparing(key)).toList());
  }

  private long rankOf(Object container, Object element) {
    return rank.applyAsLong(
        container instanceof Map ? ((Map.Entry<?, ?>) element).getKey() : element);
  }

  /** No hash covers the code of a plug-in that {@code define} has opened, or has compiled. */
  private void checkFromJars(Class<?> type) {
    if (type.isArray()) {
      checkFromJars(type.getComponentType());
    } else if (loader instanceof JobLoader job
        && !isJdk(type)
        && type.getClassLoader() != Node.class.getClassLoader()
        && !job.isFromJars(type)) {
      metClosedFunction = true;
      reachable.unknownDependency(
          "it holds the class %s, which is not from the job's jars; give its jar with --jar"
              .formatted(nameOf(type)));
      if (rank != null) {
        out.putLong(foreign.computeIfAbsent(type, ObjectWalk::hashOfOrigin));
      }
    }
  }

  /** Hashes the jar or the class file from which a class came, if there is one. */
  private static long hashOfOrigin(Class<?> type) {
    CodeSource source = type.getProtectionDomain().getCodeSource();
    if (source == null || source.getLocation() == null) {
      return 0;
    }
    String path =
        URLDecoder.decode(
            source.getLocation().getPath().replace("+", "%2B"), StandardCharsets.UTF_8);
    return FileHashes.of(path.endsWith("/") ? path + Type.getInternalName(type) + ".class" : path);
  }

  @Override
  protected String kindOf(Class<?> type) {
    if (isJdk(type)) {
      return type.isHidden() ? "lambda " + JdkObjects.COMBINATORS.indexOf(type) : nameOf(type);
    } else if (type.isHidden()) {
      return lambda(type);
    }
    checkFromJars(type);
    reachable.instantiate(Type.getInternalName(type));
    return type.getName();
  }

  @Override
  protected Optional<List<?>> insteadOfFields(Class<?> type, Object value) {
    if (rank != null && type == ThreadLocal.class) {
      return Optional.of(List.of());
    }
    Optional<List<?>> parts = isJdk(type) ? JdkObjects.contentsOf(type, value) : Optional.empty();
    if (parts.isEmpty() && isJdk(type) && !JdkObjects.hasPlainFields(type)) {
      unknownDependency(type);
      return Optional.of(rank == null ? List.of() : JdkObjects.knownPartOf(value));
    }
    return parts;
  }

  /** A record's codec has method handles, which follow from the record's class. */
  @Override
  protected boolean counts(Field field) {
    Class<?> type = field.getDeclaringClass();
    boolean isOurs = type.getClassLoader() != loader && !isJdk(type);
    return !(isOurs && field.getType() == MethodHandle.class) && !Libraries.isDerived(field);
  }

  @Override
  protected void addField(Field field, Object owner, HashStream64 fields) {
    fields.putString(field.getName()).putString(field.getType().getName());
    fields.putLong(hashOf(JdkInternals.valueOf(field, owner)));
  }

  /** The API's own lambdas are told apart by their class, interface and captured values. */
  private String lambda(Class<?> type) {
    Arrays.stream(type.getInterfaces()).map(Type::getInternalName).forEach(reachable::instantiate);
    String interfaces = Arrays.toString(type.getInterfaces());
    Optional<MethodHandleInfo> called = Lambdas.methodOf(type);
    if (called.isEmpty()) {
      checkFromJars(type.getNestHost());
      if (!Jars.isApi(Type.getInternalName(type.getNestHost()))) {
        unknownDependency(type.getNestHost());
      }
      return interfaces + type.getNestHost().getName();
    }
    MethodHandleInfo method = called.get();
    checkFromJars(method.getDeclaringClass());
    Handle body =
        new Handle(
            method.getReferenceKind(),
            Type.getInternalName(method.getDeclaringClass()),
            method.getName(),
            method.getMethodType().toMethodDescriptorString(),
            method.getDeclaringClass().isInterface());
    for (Class<?> face : type.getInterfaces()) {
      reachable.noteLambda(Type.getInternalName(face), body);
    }
    return interfaces + reachable.lambda(body);
  }

  private void unknownDependency(Class<?> type) {
    metClosedObject = true;
    // What a static field holds is made by an initializer, which a caller can follow instead.
    metClosedFunction |= type.isHidden() || origin == null;
    String holder =
        origin == null
            ? "its functions hold"
            : "the static field %s.%s holds"
                .formatted(origin.getDeclaringClass().getSimpleName(), origin.getName());
    String what =
        type.isHidden() ? "function made by " + type.getNestHost().getName() : type.getName();
    reachable.unknownDependency(
        "%s a %s, which cannot be compared; hold what it is made from, and make it in the function"
            .formatted(holder, what));
  }
}
