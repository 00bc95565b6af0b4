package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import dev.deltaforge.api.Job;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.api.input.Input;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.ToLongFunction;

/**
 * The policy for the plan's hash, which must be equal in every process. An object counts by its
 * contents, however many references lead to it.
 *
 * <p>It looks into values, arrays, collections, records, lambdas and objects of the job's own
 * classes. Any other object counts by its class alone, because libraries keep random seeds and
 * clock readings in their fields, which would make each process's plan a different one.
 */
public final class ValueHasher extends ObjectWalker {
  private static final String API = Job.class.getPackageName() + ".";

  private final String jobClass;
  private final ToLongFunction<Node<?>> hashOfStep;
  private final ObjectHashes objects = new ObjectHashes(this::hashPartsOrClass);

  ValueHasher(String jobClass, ToLongFunction<Node<?>> hashOfStep) {
    this.jobClass = jobClass;
    this.hashOfStep = hashOfStep;
  }

  @Override
  protected long hashOf(Object value) {
    Optional<String> text = textOf(value);
    if (text.isPresent()) {
      return start(LocalPlaces.removeFrom(text.get())).getAsLong();
    } else if (value instanceof Node<?> step) {
      return hashOfStep.applyAsLong(step);
    }
    return objects.of(value);
  }

  private long hashPartsOrClass(Object value) {
    try {
      return hashParts(value);
    } catch (RuntimeException | NoClassDefFoundError e) {
      // A collection that cannot be walked, or a field whose optional library is absent.
      return start(nameOf(value.getClass())).getAsLong();
    }
  }

  @Override
  protected boolean goesByElements(Object value) {
    return true;
  }

  /** The order of {@code Set.of}, for one, differs between processes, and so must not count. */
  @Override
  protected Optional<Collection<?>> inOrder(Object container, Collection<?> elements) {
    boolean counts =
        container instanceof List
            || container instanceof Deque
            || container instanceof LinkedHashSet
            || container instanceof SortedSet
            || container instanceof LinkedHashMap
            || container instanceof SortedMap;
    return counts ? Optional.of(elements) : Optional.empty();
  }

  /** Which class the JDK picks for an interface may depend on the machine. */
  @Override
  protected String kindOf(Class<?> type) {
    // Stores have recorded the hashes of maps from when this record was a lambda.
    if (type == Node.OneToOne.class) {
      return "lambda in " + Rows.class.getName();
    }
    return isJdk(type) && !type.isHidden() ? "jdk" : nameOf(type);
  }

  @Override
  protected Optional<List<?>> insteadOfFields(Class<?> type, Object value) {
    String name = type.getName();
    boolean isOpen =
        !isJdk(type)
            && !Proxy.isProxyClass(type)
            && (type.isHidden()
                || type.isRecord()
                || name.startsWith(API)
                || organizationOf(name).equals(organizationOf(jobClass)));
    return isOpen ? Optional.empty() : Optional.of(List.of());
  }

  @Override
  protected boolean counts(Field field) {
    // An input's shape follows from its type, and stores have recorded hashes without it.
    boolean isDerived = field.getDeclaringClass() == Input.class && field.getName().equals("shape");
    return !Modifier.isTransient(field.getModifiers()) && !isDerived;
  }

  @Override
  protected void addField(Field field, Object owner, HashStream64 out) {
    // Stores have recorded the hashes of inputs from before they could be ordered, or have a
    // function.
    if (owner instanceof Input<?> input
        && ((input.orderField().isEmpty() && field.getName().equals("orderField"))
            || (input.reading().isEmpty() && field.getName().equals("reading")))) {
      return;
    }
    out.putString(field.getType().getName()).putLong(hashOf(read(field, owner)));
  }

  /** For a job {@code com.example.jobs.Count}, its own classes are those in {@code com.example}. */
  static String organizationOf(String className) {
    List<String> names = List.of(className.split("\\."));
    return String.join(".", names.subList(0, Math.min(2, names.size() - 1)));
  }

  private static Object read(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new AssertionError("The field was just made accessible.", e);
    }
  }
}
