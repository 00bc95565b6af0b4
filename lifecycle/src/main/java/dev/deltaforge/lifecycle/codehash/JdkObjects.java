package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.engine.job.ObjectWalker;
import dev.deltaforge.engine.job.SerialForm;
import dev.deltaforge.engine.watch.CompiledXml;
import dev.deltaforge.engine.watch.JdkInternals;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.security.Key;
import java.text.DateFormat;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collector;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;

/**
 * Says what the JDK's objects consist of. Most are read field by field, like any other object. The
 * rest have fields that differ between equal objects, such as a hash table's, or refer to something
 * outside the heap, such as a file's.
 */
final class JdkObjects {
  /**
   * Their texts leave something out, and their fields hold caches. They refer to no object of the
   * job's, which a serial form would hide if it is a class or writes a proxy in its place.
   */
  private static final Pattern HIDES_STATE =
      Pattern.compile("java\\.(sql\\.Timestamp|util\\.(regex\\.Pattern|Locale))");

  /**
   * Their fields say all about them. A calendar, a date format or a random generator starts from
   * the clock.
   */
  private static final Pattern PLAIN_FIELDS =
      Pattern.compile(
          "java\\.lang\\.(Object|Record|Number|\\w*ThreadLocal(\\$Supplied\\w+)?|String\\$CaseInsensitiveComparator)"
              + "|java\\.util\\.(?!\\w*(Calendar|Random))[\\w$]+"
              + "|java\\.util\\.concurrent\\.(atomic\\.|locks\\.|Concurrent|CopyOnWrite).*"
              + "|java\\.(text|time)\\.(?!SimpleDate\\w+).*|sun\\.util\\.calendar\\.ZoneInfo"
              + "|sun\\.reflect\\.generics\\.reflectiveObjects\\.(Parameterized|GenericArray)TypeImpl");

  /** Nothing but an example tells the class of {@code a.and(b)} from that of {@code a.or(b)}. */
  static final List<Class<?>> COMBINATORS = combinators();

  private JdkObjects() {}

  /** Returns whether the fields that this class declares are all that it adds to an object. */
  static boolean hasPlainFields(Class<?> type) {
    return type == Object.class
        || type == Record.class
        || (JdkInternals.areReadable()
            && (type.isHidden()
                ? COMBINATORS.contains(type) || type.getNestHost() == DateTimeFormatterBuilder.class
                : PLAIN_FIELDS.matcher(type.getName()).matches()));
  }

  /** Returns all that one of the object's classes adds to it, if that is not simply its fields. */
  static Optional<List<?>> contentsOf(Class<?> type, Object value) {
    if (type == Enum.class) {
      return Optional.of(List.of(((Enum<?>) value).name(), ((Enum<?>) value).ordinal()));
    } else if (type == WeakReference.class || type == SoftReference.class) {
      // Its other fields are the garbage collector's.
      return Optional.of(Collections.singletonList(((Reference<?>) value).get()));
    } else if (type == ThreadLocal.class) {
      // Its one field is a serial number. This thread is the one that ran define.
      ThreadLocal<?> local = (ThreadLocal<?>) value;
      return Optional.of(
          JdkInternals.hasValue(local) ? Collections.singletonList(local.get()) : List.of());
    } else if (type != value.getClass()) {
      return Optional.empty();
    } else if (value instanceof LinkedHashMap<?, ?> map) {
      List<Object> parts = new ArrayList<>(fieldsOf(map, "accessOrder"));
      map.forEach((key, mapped) -> Collections.addAll(parts, key, mapped));
      return Optional.of(parts);
    } else if (value instanceof LongAccumulator || value instanceof DoubleAccumulator) {
      List<Object> parts = new ArrayList<>(fieldsOf(value, "function", "identity"));
      parts.add(value.toString());
      return Optional.of(parts);
    } else if (HIDES_STATE.matcher(type.getName()).matches()) {
      SerialForm form = SerialForm.of(value);
      return Optional.of(
          Stream.concat(Stream.of(form.primitives()), form.objects().stream()).toList());
    } else if (value instanceof TemporalAccessor && !(value instanceof Serializable)) {
      // What a formatter has parsed, whose text omits a leap second or a day's overflow.
      return Optional.empty();
    } else if (value instanceof Number) {
      return Optional.of(List.of(value.toString()));
    } else if (type.isHidden()) {
      // The JDK's comparators are serializable, which reveals which they are.
      return value instanceof Serializable
              && SerialForm.of(value).written() instanceof SerializedLambda lambda
          ? Optional.of(contentsOfLambda(lambda))
          : Optional.empty();
    } else if (value instanceof ReferenceQueue) {
      return Optional.of(List.of());
    }
    return ObjectWalker.textOf(value).map(List::of);
  }

  /** Returns what can be told of an object that cannot be compared whole. */
  static List<?> knownPartOf(Object value) {
    if (value instanceof Key key) {
      return Arrays.asList(key.getAlgorithm(), key.getEncoded());
    } else if (value instanceof ByteBuffer buffer) {
      CRC32C crc = new CRC32C();
      crc.update(buffer.duplicate().clear());
      return List.of(Long.toHexString(crc.getValue()));
    } else if (value instanceof Buffer buffer) {
      return List.of(buffer.duplicate().clear().hashCode());
    } else if (value instanceof DateFormat format) {
      // The hash of the JDK's one subclass is that of its pattern.
      return List.of(format.hashCode(), format.getTimeZone().getID(), format.isLenient());
    } else if (value instanceof Node node) {
      return textsOf(node);
    } else if (value instanceof NodeList nodes) {
      return IntStream.range(0, nodes.getLength()).mapToObj(nodes::item).toList();
    } else if (value instanceof Collector<?, ?, ?> it) {
      return Arrays.asList(it.supplier(), it.accumulator(), it.combiner(), it.finisher());
    } else if (value.getClass().isHidden() && JdkInternals.areReadable()) {
      // A lambda's fields are what it captured. Which lambda it is stays unknown.
      return Arrays.stream(value.getClass().getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .sorted(Comparator.comparing(Field::getName))
          .map(field -> JdkInternals.valueOf(field, value))
          .toList();
    }
    return value instanceof CharSequence ? List.of(value.toString()) : CompiledXml.partsOf(value);
  }

  /** Lists a DOM node and all below it. Their fields differ with what has been read of them. */
  private static List<Object> textsOf(Node root) {
    List<Object> texts = new ArrayList<>();
    Deque<Node> unread = new ArrayDeque<>(List.of(root));
    while (!unread.isEmpty()) {
      Node node = unread.remove();
      NamedNodeMap attributes = node.getAttributes();
      for (int i = 0; attributes != null && i < attributes.getLength(); i++) {
        unread.add(attributes.item(i));
      }
      for (Node child = node.getFirstChild(); child != null; child = child.getNextSibling()) {
        unread.add(child);
      }
      Collections.addAll(texts, node.getNodeName(), node.getNodeValue(), unread.size());
    }
    return texts;
  }

  private static List<Object> fieldsOf(Object value, String... names) {
    List<Object> values = new ArrayList<>();
    try {
      for (String name : names) {
        values.add(JdkInternals.valueOf(value.getClass().getDeclaredField(name), value));
      }
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException("This Java has another " + value.getClass() + ".", e);
    }
    return values;
  }

  private static List<Class<?>> combinators() {
    Predicate<Object> test = Objects::isNull;
    BiPredicate<Object, Object> pairTest = Objects::equals;
    Function<Object, Object> function = Function.identity();
    BiFunction<Object, Object, Object> pairFunction = Objects::equals;
    Consumer<Object> consumer = unused -> {};
    Pattern pattern = Pattern.compile("");
    return Stream.of(
            function,
            UnaryOperator.identity(),
            function.andThen(function),
            function.compose(function),
            pairFunction.andThen(function),
            consumer.andThen(consumer),
            test.negate(),
            test.and(test),
            test.or(test),
            Predicate.isEqual(""),
            pairTest.negate(),
            pairTest.and(pairTest),
            pairTest.or(pairTest),
            pattern.asPredicate(),
            pattern.asMatchPredicate())
        .<Class<?>>map(Object::getClass)
        .toList();
  }

  private static List<Object> contentsOfLambda(SerializedLambda lambda) {
    List<Object> contents = new ArrayList<>();
    contents.add(lambda.getImplClass() + "." + lambda.getImplMethodName());
    for (int i = 0; i < lambda.getCapturedArgCount(); i++) {
      contents.add(lambda.getCapturedArg(i));
    }
    return contents;
  }
}
