package dev.deltaforge.lifecycle.codehash;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/**
 * The reviewed list: what we know of well-known libraries, and could not tell from their bytecode.
 * A library that is not named here is followed like the job's own code.
 *
 * <p>No string here may start like the name of a library that we use ourselves. The shaded jar for
 * a team's own Spark would have it renamed, and it would no longer match the job's library.
 */
final class Libraries {
  private static final String LOGGING_PACKAGES =
      "(org/slf4j/|ch/qos/logback/|org/apache/(logging|log4j)/"
          + "|java/util/logging/|java/lang/System\\$Logger)";

  private static final Pattern LOGGING = Pattern.compile(LOGGING_PACKAGES);

  /** Calls, with their descriptors, that write to a log and return nothing of its settings. */
  private static final Pattern WRITES_LOG =
      Pattern.compile(
          LOGGING_PACKAGES
              + "[^.]*\\.(trace|debug|info|warn|warning|error|fatal|severe|config|fine[rst]*"
              + "|log(p|rb)?|entering|exiting|throwing|catching)\\(.*\\)V"
              + "|org/slf4j/MDC\\.(put|remove|clear)\\(.*"
              + "|org/slf4j/.*\\)Lorg/slf4j/spi/LoggingEventBuilder;");

  private static final Pattern COMPRESSION =
      Pattern.compile(
          "(?:^|/)(org/xerial/snappy|com/github/luben/zstd|net/jpountz|com/aayushatharva/brotli4j)/");

  private static final Pattern LOG_SETTINGS = Pattern.compile("(?i)log|slf4j");

  private static final Pattern FINDS_LOGGER =
      Pattern.compile("[^.]*(\\.(getLogger|getMarker)\\(.*|Logger\\.getName\\(.*)");

  /** After such a call, a log may be written to the job's own objects, or at another level. */
  private static final Pattern SETS_UP_LOGGING =
      Pattern.compile(
          LOGGING_PACKAGES
              + "(?!.*(Event|Log)Builder\\.|MDC\\.)[^.]*\\.(add|set|remove|reset|read|update|(re|doC|c)onfigure|init)");

  private static final Pattern BINDER =
      Pattern.compile(
          "(?:com)/fasterxml/jackson/(core|annotation|databind|datatype/(jsr310|jdk8))/"
              + "|com/google/gson/");

  static final List<String> BINDER_ANNOTATIONS =
      Stream.of(
              "fasterxml/jackson/annotation/",
              "fasterxml/jackson/databind/annotation/",
              "google/gson/annotations/")
          .map("Lcom/"::concat)
          .toList();

  /**
   * The uses of a binder that have been reviewed. None changes what other mappers share, lets the
   * data name a class, or changes which methods count as accessors.
   */
  private static final Pattern PLAIN_BINDING =
      Pattern.compile(
          "(ObjectMapper|JsonMapper|JavaTimeModule|Jdk8Module|Gson|GsonBuilder)\\.<init>"
              + "|(Object(Mapper|Reader|Writer)|JsonMapper|(Json)?Mapper(\\$)?Builder)\\."
              + "((read|write)\\w*|convertValue|treeToValue|valueToTree|create\\w+Node|builder|build"
              + "|configure|enable|disable|(register|add)Module|setSerializationInclusion"
              + "|(setP|p)ropertyNamingStrategy)"
              + "|Gson\\.(fromJson|toJson\\w*)"
              + "|GsonBuilder\\.(create|setPrettyPrinting|serializeNulls|disableHtmlEscaping"
              + "|setFieldNamingPolicy)"
              + "|(TypeReference|TypeToken|Json(Des|S)erializer)\\.(<extends>|<init>|getType)"
              + "|(\\w+Node|\\w+Exception|MappingIterator|Json(Element|Object|Array|Primitive))\\.\\w+"
              + "|Json(Parser|Reader)\\.(parse\\w*|next\\w+|get\\w*(Text|Value\\w*|Name|Token)|current\\w+)");

  /** Calls that change a mapper, a cache or a collection of Guava's. */
  private static final Pattern CHANGES_ITS_OBJECT =
      Pattern.compile(
          "(?:com)/fasterxml/jackson/.*Mapper\\.(configure|enable|disable|set|register)\\w*"
              + "|com/(google/common/(cache|collect)|github/benmanes/caffeine/cache)/\\w+"
              + "\\.(put|add|set|remove|clear|replace|invalidate)\\w*");

  /** A binder's fields that follow from its others, or that only make it faster. */
  private static final Set<String> DERIVED_FIELDS =
      Set.of(
          "_hash",
          "hashCode",
          "_hashCode",
          "_typeCache",
          "_byteSymbolCanonicalizer",
          "_rootCharSymbols");

  private static final Set<String> MAP_VIEWS = Set.of("keySet", "values", "entrySet");

  private static final Pattern KEEPS_ITS_VIEWS =
      Pattern.compile("java\\.util\\..*|com\\.google\\.common\\.collect\\.ImmutableMap");

  private static final Pattern KEEPS_A_LIST_VIEW =
      Pattern.compile(
          "com\\.google\\.common\\.collect\\.Immutable(Collection|Set(\\$CachingAsList)?)");

  /** Guava's ways to a fast compare-and-set or array access. They reflect only on themselves. */
  private static final Pattern REFLECTS_ON_ITSELF =
      Pattern.compile(
          "(?:com)/google/common/((cache|hash)/(Striped64|LongAdder)|hash/LittleEndianByteArray"
              + "|primitives/UnsignedBytes|util/concurrent/(AbstractFuture(State)?|AggregateFutureState))"
              + "(\\$.*)?");

  private Libraries() {}

  /**
   * Returns whether the class's code is not followed, because the rules here describe it instead.
   */
  static boolean isClosed(String className) {
    return isLogging(className) || isBinder(className);
  }

  /** Returns whether a class's native code is known to open no file. */
  static boolean onlyCompresses(String className) {
    return COMPRESSION.matcher(className).find();
  }

  static boolean isLogging(String className) {
    return LOGGING.matcher(className).lookingAt();
  }

  /**
   * A supplier runs only at some levels, so a call that takes one can tell its caller the level.
   */
  static boolean writesLog(Member method) {
    return isLogging(method.owner())
        && !method.descriptor().contains("Supplier;")
        && WRITES_LOG.matcher(method.owner() + "." + method.selector()).matches();
  }

  /** Takes the name of a method, as in {@code a/B.call}. */
  static boolean setsUpLogging(String call) {
    return SETS_UP_LOGGING.matcher(call).lookingAt();
  }

  /** Returns whether a jar's entry is a logging library's, or by its name may set one up. */
  static boolean mayAffectLogging(String entry) {
    return entry.endsWith(".class")
        ? isLogging(entry)
        : !entry.endsWith("/") && LOG_SETTINGS.matcher(entry).find();
  }

  /** Returns whether a call can tell its caller how logging is set up, as a level does. */
  static boolean readsLogSettings(Member method) {
    return isLogging(method.owner())
        && !writesLog(method)
        && !FINDS_LOGGER.matcher(method.owner() + "." + method.selector()).matches();
  }

  /**
   * Returns whether the class belongs to a library for data binding. Such a library reads only what
   * it is handed, but the data can lead it to any class. See {@link BoundClasses}.
   */
  static boolean isBinder(String className) {
    return BINDER.matcher(className).lookingAt();
  }

  /** Takes the name of a method, as in {@code a/B.call}, or {@code a/B.<extends>}. */
  static boolean isUnreviewedBinding(String use) {
    return isBinder(use)
        && !PLAIN_BINDING.matcher(use.substring(use.lastIndexOf('/') + 1)).matches();
  }

  /** Takes the name of a method, as in {@code a/B.call}. */
  static boolean changesItsObject(String call) {
    return CHANGES_ITS_OBJECT.matcher(call).matches();
  }

  /**
   * Such fields differ between equal objects. They hold a mapper's random seeds and identity
   * hashes, or a view that a map makes of itself when it is first iterated.
   */
  static boolean isDerived(Field field) {
    Class<?> owner = field.getDeclaringClass();
    String name = field.getName();
    if (MAP_VIEWS.contains(name)) {
      return Map.class.isAssignableFrom(owner)
          && Collection.class.isAssignableFrom(field.getType())
          && KEEPS_ITS_VIEWS.matcher(owner.getName()).matches();
    } else if (name.equals("asList")) {
      return KEEPS_A_LIST_VIEW.matcher(owner.getName()).matches();
    }
    return DERIVED_FIELDS.contains(name) && isBinder(Type.getInternalName(owner));
  }

  static boolean reflectsOnlyOnItself(String className) {
    return REFLECTS_ON_ITSELF.matcher(className).matches();
  }
}
