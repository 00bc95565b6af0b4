package dev.deltaforge.lifecycle.codehash;

import dev.deltaforge.engine.watch.JobReads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Says what a call into the JDK can depend on besides its arguments. A package that is not known to
 * be harmless is assumed to load classes by name, as those for XML, SQL and scripting do.
 */
final class JdkCalls {
  enum Effect {
    NONE,
    /** It can reach any class or resource of the job. */
    REFLECTS,
    /** It reads the resource that its first argument names. */
    READS_RESOURCE,
    /** It reads the system property or environment variable that its first argument names. */
    READS_SETTING,
    /** It reads something that no hash of the jars covers, such as a file or today's date. */
    READS_OUTSIDE
  }

  private static final Pattern SETTING =
      Pattern.compile(
          "java/lang/(System\\.(getenv|getProperty|getProperties)|Integer\\.getInteger"
              + "|Long\\.getLong|Boolean\\.getBoolean)");

  private static final Pattern RESOURCE =
      Pattern.compile("java/lang/Class(Loader)?\\.getResource(AsStream)?");

  private static final Pattern OUTSIDE =
      Pattern.compile(
          "java/io/(File|FileInputStream|FileReader|RandomAccessFile)\\..*"
              + "|java/nio/file/(Files|FileSystems|spi/.*)\\..*"
              + "|java/nio/channels/.*FileChannel\\.open"
              + "|java/util/(zip/ZipFile|jar/JarFile|prefs/.*)\\..*"
              + "|java/net/URL\\.(openStream|openConnection|getContent)"
              + "|java/net/(Socket|DatagramSocket|http/.*)\\..*|java/nio/channels/.*SocketChannel\\..*"
              + "|java/sql/DriverManager\\..*"
              + "|java/lang/(ProcessBuilder\\..*|Runtime\\.exec|(System|Runtime)\\.load.*|StackWalker\\..*)"
              + "|java/lang/StackTraceElement\\.getLineNumber");

  private static final Pattern REFLECTIVE =
      Pattern.compile(
          "java/lang/Class\\.(?!(getName|getSimpleName|getCanonicalName|getTypeName|toString|cast"
              + "|is[A-Z]\\w+|getComponentType|getEnumConstants|getSuperclass|getClassLoader"
              + "|desiredAssertionStatus|equals|hashCode)$).*"
              + "|java/lang/(ClassLoader|Module\\w*|Package)\\..*"
              + "|java/lang/(reflect/(?!Array\\.)|invoke/|constant/).*"
              + "|java/io/Object(Input|Output|Stream)\\w*\\..*|java/net/URLClassLoader\\..*"
              + "|java/util/(ServiceLoader|ResourceBundle).*|java/security/(Provider|Security)\\b.*");

  /** Matches, with its descriptor, a call that is given the place of something to read. */
  private static final Pattern GIVEN_A_PLACE =
      Pattern.compile(
          "(?!java/(nio/file/Path|net/URL)\\.)[^(]*\\([^)]*Ljava/(io/File|nio/file/Path|net/URL);.*"
              + "|(javax|org)/xml/.*(\\.parse|Source\\.<init>|\\.setSystemId)\\(Ljava/lang/String;.*");

  // These match the start of a call with its descriptor.
  private static final Pattern WALL_CLOCK =
      Pattern.compile(
          "java/(lang/System\\.currentTimeMillis|time/[\\w/]+\\.now\\(|time/(Clock|InstantSource)\\.(instant|millis)\\("
              + "|util/Date\\.<init>\\(\\))");

  private static final Pattern OWN_CLOCK =
      Pattern.compile(
          "java/(lang/System\\.nanoTime|util/(Calendar\\.getInstance|GregorianCalendar\\.<init>\\((?!I)))");

  /** Any class may be a {@code Throwable}, so the owner does not count. */
  private static final Pattern SHOWS_LINES =
      Pattern.compile("[^.]*\\.(get(All)?StackTraces?\\(|printStackTrace\\(L)");

  private static final Pattern READS_FILE =
      Pattern.compile(
          "java/(io/(FileInputStream|FileReader|RandomAccessFile)\\.<init>|nio/channels/\\w*FileChannel\\.open"
              + "|nio/file/Files\\.(read|lines|newBufferedReader|newInputStream|newByteChannel|copy)"
              + "|util/(zip/ZipFile|jar/JarFile)\\.<init>|net/URL\\.open)");

  private static final Pattern ON_PATHS = Pattern.compile("java/(io/File|nio/file/\\w+)\\.");

  private static final Pattern WRITES_FILE =
      Pattern.compile(
          "java/(io/(FileOutputStream|FileWriter|RandomAccessFile)\\.<init>|io/File\\.(create|delete|rename)"
              + "|io/Print\\w+\\.<init>\\(Ljava/(io/File|lang/String);"
              + "|nio/file/Files\\.(write|newBufferedWriter|newOutputStream|createFile|move|delete))");

  private static final Pattern MAY_WRITE_FILE =
      Pattern.compile(
          "java/(util/(logging/FileHandler\\.|Formatter\\.<init>\\(Ljava/(io/File|lang/String);)"
              + "|nio/(channels/\\w*FileChannel\\.open|file/Files\\.(newByteChannel|copy)))"
              + "|[^.]*(Appender\\w*\\.|\\.write\\w*\\(Ljava/io/File;)");

  private static final Pattern NAMES_A_PLACE =
      Pattern.compile(
          "java/(nio/file/Paths?|net/UR[IL]|net/\\w*Connection)\\..*|javax/(xml|sql|naming)/.*"
              + "|java/time/(LocalDate|Year\\w*)\\.now");

  private static final Pattern CHANGES_COLLECTION =
      Pattern.compile(
          "java/util/(\\w*(List|Set|Map|Collections?|Iterator|Deque|Queue)|Map\\$Entry|Arrays)\\."
              + "(add|put|set|remove|retain|clear|compute|merge|replace|sort|reverse\\(|shuffle|swap|rotate|fill|poll)");

  /** After such a call, any code may read another system property. */
  static final Pattern SETS_PROPERTY =
      Pattern.compile("java/lang/System\\.(setProperty|clearProperty|[gs]etProperties)");

  /** After such a call, the JDK's own methods may run the job's code. */
  static final Pattern INSTALLS_PROVIDER =
      Pattern.compile(
          "java/security/Security\\.(addProvider|insertProviderAt)"
              + "|java/time/zone/ZoneRulesProvider\\.registerProvider"
              + "|java/net/URL\\.setURLStreamHandlerFactory");

  /** The calls, with their descriptors, whose result depends on one of the JVM's defaults. */
  private static final Map<ExternalRead.Kind, Pattern> READ_A_DEFAULT =
      Map.of(
          ExternalRead.Kind.TIME_ZONE,
          Pattern.compile(
              "java/(time/(ZoneId\\.systemDefault|Clock\\.systemDefaultZone)|time/[\\w/]+\\.now"
                  + "|text/(\\w*DateFormat\\.(<init>|get\\w*Instance)|MessageFormat\\.[^(]+)"
                  + "|(util/(Date|(Gregorian)?Calendar[\\w$]*)|sql/(Date|Time|Timestamp))\\.[^(]+"
                  + "|util/TimeZone\\.getDefault)\\(.*"),
          ExternalRead.Kind.LOCALE,
          Pattern.compile(
              "java/(util/Locale\\.getDefault\\(|(lang/String\\.(to(Lower|Upper)Case|format(ted)?)"
                  + "|text/\\w+\\.(get\\w*Instance|<init>)|text/MessageFormat\\.format"
                  + "|time/format/\\w+\\.(ofPattern|ofLocalized\\w+|toFormatter)"
                  + "|util/(Formatter|Scanner|GregorianCalendar)\\.<init>|util/Calendar\\.getInstance"
                  + "|io/Print\\w+\\.(printf|format))\\((?![^)]*Locale;)).*"),
          ExternalRead.Kind.CHARSET,
          Pattern.compile(
              "java/(nio/charset/Charset\\.defaultCharset\\(\\)|lang/String\\.(getBytes\\(\\)|<init>\\(\\[B(II)?\\))"
                  + "|io/ByteArrayOutputStream\\.toString\\(\\)|net/URL\\w+coder\\.\\w+\\(Ljava/lang/String;\\)"
                  + "|(io/(\\w+Stream(Reader|Writer)|FileReader|Print\\w+)|util/Scanner)\\.<init>\\(L[^;]+;Z?\\)).*"));

  private static final Pattern KNOWN_PACKAGE =
      Pattern.compile("(java/(lang|util|math|text|time|nio|io|net|security)/|javax/crypto/).*");

  private static final Pattern JDK_PACKAGE =
      Pattern.compile("(java|javax|jdk|sun|com/sun|org/w3c|org/xml|org/ietf)/.*");

  private static final Map<Member, Effect> KNOWN = new ConcurrentHashMap<>();

  private JdkCalls() {}

  static Effect effectOf(Member method) {
    return KNOWN.computeIfAbsent(method, JdkCalls::classify);
  }

  static boolean readsOutsideOrSetting(Member method) {
    Effect effect = classify(method);
    return effect == Effect.READS_OUTSIDE
        || effect == Effect.READS_SETTING
        || matches(WALL_CLOCK, method)
        || Libraries.readsLogSettings(method);
  }

  static boolean isGivenAPlace(Member method) {
    return GIVEN_A_PLACE.matcher(method.owner() + "." + method.selector()).matches();
  }

  /**
   * Libraries time their caches with {@code nanoTime}, and make calendars to set them, so those
   * count only in the job's own code.
   */
  static boolean readsClock(Member method, boolean inOwnCode) {
    return matches(WALL_CLOCK, method) || (inOwnCode && matches(OWN_CLOCK, method));
  }

  static boolean showsLines(Member method) {
    return matches(SHOWS_LINES, method);
  }

  static boolean readsFile(Member method) {
    return matches(READS_FILE, method) || (isGivenAPlace(method) && !matches(ON_PATHS, method));
  }

  static boolean writesFile(Member method) {
    return matches(WRITES_FILE, method);
  }

  static boolean mayWriteFile(Member method) {
    return writesFile(method) || matches(MAY_WRITE_FILE, method);
  }

  /** Takes a method's name, as in {@code java/io/File.exists}. */
  static boolean mayLeadOutside(String call) {
    return Stream.of(OUTSIDE, NAMES_A_PLACE, SETTING).anyMatch(it -> it.matcher(call).matches());
  }

  static boolean changesCollection(Member method) {
    return matches(CHANGES_COLLECTION, method);
  }

  /** Returns whether a setting says where or as whom a process runs, which differs between them. */
  static boolean namesThisProcess(String setting) {
    return JobReads.namesThisProcess(setting);
  }

  private static boolean matches(Pattern calls, Member method) {
    return calls.matcher(method.owner() + "." + method.selector()).lookingAt();
  }

  static List<ExternalRead> defaultsReadBy(Member method) {
    if (!method.owner().startsWith("java/")) {
      return List.of();
    }
    String call = method.owner() + "." + method.selector();
    return READ_A_DEFAULT.entrySet().stream()
        .filter(calls -> calls.getValue().matcher(call).matches())
        .map(calls -> new ExternalRead(calls.getKey(), "", ""))
        .toList();
  }

  /**
   * Returns a call's first argument if that is a string literal. Each of the others must be a
   * constant, perhaps followed by calls without arguments, as in {@code A.class.getClassLoader()}.
   */
  static Optional<String> keyOf(MethodInsnNode call) {
    if (!call.desc.startsWith("(Ljava/lang/String;")) {
      return Optional.empty();
    }
    AbstractInsnNode push = call.getPrevious();
    for (int later = Type.getArgumentCount(call.desc) - 1; later > 0; later--) {
      while (push instanceof MethodInsnNode getter && isGetter(getter)) {
        push = push.getPrevious();
      }
      // A label has no opcode, and means that the arguments may have been pushed elsewhere.
      if (push == null
          || push.getOpcode() < Opcodes.ACONST_NULL
          || push.getOpcode() > Opcodes.LDC) {
        return Optional.empty();
      }
      push = push.getPrevious();
    }
    return push instanceof LdcInsnNode load && load.cst instanceof String key
        ? Optional.of(key)
        : Optional.empty();
  }

  private static boolean isGetter(MethodInsnNode call) {
    return call.getOpcode() == Opcodes.INVOKEVIRTUAL && call.desc.startsWith("()L");
  }

  private static Effect classify(Member method) {
    String name = method.owner() + "." + method.name();
    if (!JDK_PACKAGE.matcher(name).matches()) {
      return Effect.NONE;
    } else if (SETTING.matcher(name).matches()) {
      return Effect.READS_SETTING;
    } else if (RESOURCE.matcher(name).matches()) {
      return Effect.READS_RESOURCE;
    } else if (OUTSIDE.matcher(name).matches() || isGivenAPlace(method)) {
      return Effect.READS_OUTSIDE;
    } else if (REFLECTIVE.matcher(name).matches() || !KNOWN_PACKAGE.matcher(name).matches()) {
      return Effect.REFLECTS;
    }
    return Effect.NONE;
  }
}
