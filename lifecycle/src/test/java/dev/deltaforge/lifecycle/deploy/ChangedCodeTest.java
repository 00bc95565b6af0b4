package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries to make a changed job keep state that is no longer right. In each case, the text «old|new»
 * is edited, a new jar is deployed, and the tables are compared with a full run's.
 */
class ChangedCodeTest {
  private static final Pattern EDIT = Pattern.compile("«([^|»]*)\\|([^»]*)»");
  private static final String SETTING = "changed.code.test";

  /** The module that is edited. Its step 'edited' sums {@code value}. */
  private static final String JOB =
      """
      public class Mine implements JobModule<Rows<Row>> {
        static long read(java.io.InputStream in) { return new Scanner(in).nextLong(); }
        static long call(java.util.concurrent.Callable<Object> code) {
          try { return ((Number) code.call()).longValue(); } catch (Exception e) { throw new IllegalStateException(e); }
        }
        %s
        public Rows<Row> define(Pipeline job) {
          Rows<Row> rows = job.include(Source.class);
          Rows<Row> source = rows;
          %s
          job.output("edited", source.groupBy(String.class, new Id()).reduce("edited", Reducers.sum(row -> %s)).map(Sum.class, Sum::new), "id");
          return source;
        }
      }""";

  /** The job itself. The step 'other' shares only the input with the module that is edited. */
  private static final String WHOLE =
      """
      public class Whole implements Job {
        public void define(Pipeline job) { %s job.include(Source.class); job.include(Mine.class); }
      }""";

  private static final String SOURCE =
      """
      record Row(String id, long a) {}
      record Sum(String id, long sum) {}
      class Id implements Function<Row, String> { public String apply(Row row) { return row.id(); } }
      public class Source implements JobModule<Rows<Row>> {
        public Rows<Row> define(Pipeline job) {
          Rows<Row> rows = job.input(Input.of("rows", Row.class, "id"));
          job.output("other", rows.groupBy(String.class, new Id()).reduce("other", Reducers.sum(row -> 2 * row.a())).map(Sum.class, Sum::new), "id");
          return rows;
        }
      }""";

  private static final String DIGEST =
      """
      static class Own extends java.security.Provider {
        Own() { super("Own", "1", ""); put("MessageDigest.Own", "Mine$Digest"); }
      }
      public static class Digest extends java.security.MessageDigestSpi {
        protected void engineUpdate(byte b) {}
        protected void engineUpdate(byte[] b, int from, int length) {}
        protected void engineReset() {}
        protected byte[] engineDigest() { return new byte[] {«1|2»}; }
      }""";

  @TempDir Path folder;
  private Store store;
  private ThreadRunner runner;
  private Engine engine;

  /**
   * @param members of the job's class
   * @param setUp statements in {@code define}
   * @param files further files of the job's jar, or of a library's if they start with "lib:"
   */
  record Edit(String name, String members, String setUp, String value, Map<String, String> files) {
    Edit(String name, String members, String setUp, String value) {
      this(name, members, setUp, value, Map.of());
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static List<Edit> effective() {
    return List.of(
        new Edit("a lambda", "", "", "row.a() «+|-» 1"),
        new Edit(
            "a method",
            "static long f(long a) { return g(a); } static long g(long a) { return a «+|*» 3; }",
            "",
            "f(row.a())"),
        new Edit(
            "only the order of a saved set's elements",
            "record N(«|@Descending» long n) {} record Box(String id, Set<N> all) {}",
            "source = rows.map(Box.class, r -> new Box(r.id(), Set.of(new N(1), new N(2)))).distinct()"
                + ".map(Row.class, box -> new Row(box.id(), box.all().iterator().next().n()));",
            "row.a()"),
        new Edit(
            "only the order of a saved map's keys",
            "enum E {«A, B|B, A»} record Box(String id, Map<E, Long> all) {}",
            "source = rows.map(Box.class, r -> new Box(r.id(), Map.of(E.A, 1L, E.B, 2L))).distinct()"
                + ".map(Row.class, box -> new Row(box.id(), box.all().values().iterator().next()));",
            "row.a()"),
        new Edit("a constant", "static final long K = «1|2»;", "", "K"),
        new Edit("a string in a concatenation", "", "", "(row.id() + \"«a|b»\").hashCode()"),
        new Edit(
            "a caught exception",
            "static long f() { try { try { return Long.parseLong(\"x\"); } catch («IllegalArgument|IllegalState»Exception e) { return 1; } } catch (RuntimeException e) { return 2; } }",
            "",
            "f()"),
        new Edit(
            "which lambda is chosen",
            "",
            "LongSupplier one = () -> 1, two = () -> 2, f = «one|two»;",
            "f.getAsLong()"),
        new Edit(
            "two lambdas change places",
            "static long f() { LongSupplier a = () -> «1|2», b = () -> «2|1»; return a.getAsLong() - b.getAsLong(); }",
            "",
            "f()"),
        new Edit("a captured number", "", "long k = Long.parseLong(\"«1|2»\");", "k"),
        new Edit(
            "a captured transient field",
            "static class Box { transient long k; }",
            "Box box = new Box(); box.k = «1|2»;",
            "box.k"),
        new Edit("a field of the job", "long k = «1|2»;", "", "k"),
        new Edit(
            "a value changed after it was captured",
            "",
            "long[] k = {0}; LongSupplier f = () -> k[0]; k[0] = «1|2»;",
            "f.getAsLong()"),
        new Edit(
            "which of two equal objects is captured",
            "static class Mark {} static final Mark A = new Mark(), B = new Mark();",
            "Mark mark = «A|B»;",
            "mark == A ? 1 : 2"),
        new Edit(
            "the order of a captured set",
            "",
            "Set<String> set = new HashSet<>(List.of(«\"Aa\", \"BB\"|\"BB\", \"Aa\"»));",
            "set.iterator().next().charAt(0)"),
        new Edit(
            "a captured comparator",
            "",
            "Comparator<String> order = Comparator.comparing(s -> «|-»s.length());",
            "order.compare(\"a\", \"bb\")"),
        new Edit(
            "a comparator behind a view",
            "",
            "Set<String> words = new TreeSet<>(«|String.CASE_INSENSITIVE_ORDER»); words.add(\"a\"); Set<String> view = Collections.unmodifiableSet(words);",
            "view.contains(\"A\") ? 1 : 2"),
        new Edit(
            "a captured pattern's flags, before an inline flag",
            "",
            "var code = java.util.regex.Pattern.compile(\"a(?i)b\", «0|java.util.regex.Pattern.CASE_INSENSITIVE»);",
            "code.matcher(\"Ab\").matches() ? 1 : 2"),
        new Edit(
            "a logger's level",
            "static final java.util.logging.Logger LOG = java.util.logging.Logger.getAnonymousLogger();",
            "LOG.setLevel(java.util.logging.Level.«INFO|FINE»);",
            "LOG.isLoggable(java.util.logging.Level.FINE) ? 1 : 2"),
        new Edit(
            "a captured timestamp's nanoseconds",
            "",
            "var time = new java.sql.Timestamp(0); time.setNanos(«1|2»); Object held = time;",
            "held.toString().hashCode()"),
        new Edit(
            "the type of a captured empty set",
            "",
            "EnumSet<?> none = EnumSet.noneOf(java.time.«DayOfWeek|Month».class);",
            "EnumSet.complementOf(none).size()"),
        new Edit(
            "a captured map's access order",
            "static long f(LinkedHashMap<Long, Long> map) { var own = (Map<Long, Long>) map.clone(); own.get(1L); return own.keySet().iterator().next(); }",
            "var map = new LinkedHashMap<Long, Long>(8, 1, «false|true»); map.put(1L, 0L); map.put(2L, 0L);",
            "f(map)"),
        new Edit(
            "a captured locale's variant",
            "",
            "Locale locale = new Locale(\"\", \"\", \"«a|aa»\");",
            "locale.getVariant().length()"),
        new Edit(
            "the list behind a view",
            "static class Own extends AbstractList<Long> { public Long get(int i) { return 0L; } public int size() { return 0; } public int indexOf(Object o) { return «1|2»; } }",
            "List<Long> view = Collections.unmodifiableList(new Own());",
            "view.indexOf(0L)"),
        new Edit(
            "a static formatter's zone",
            "static String zone; static class Times { static final java.time.format.DateTimeFormatter HOUR = java.time.format.DateTimeFormatter.ofPattern(\"H\").withZone(java.time.ZoneId.of(zone)); }",
            "zone = \"«+01|+02»\"; Times.HOUR.toString(); zone = null;",
            "Long.parseLong(Times.HOUR.format(java.time.Instant.EPOCH))"),
        new Edit(
            "a captured formatter",
            "",
            "var format = new java.text.DecimalFormat(\"«0|00»\");",
            "((java.text.Format) format.clone()).format(1).length()"),
        new Edit(
            "a captured reducer's limit",
            "",
            "var top = Reducers.<Row, Long>top(«1|2», Long.class, Row::a);",
            "top.limit()"),
        new Edit(
            "a static initializer",
            "static class Lazy { static long k; static { k = «1|2»; } }",
            "",
            "Lazy.k"),
        new Edit(
            "a superclass's initializer",
            "static class Box { static long k; } static class Base { static { Box.k = «1|2»; } } static class Sub extends Base { static long f() { return Box.k; } }",
            "",
            "Sub.f()"),
        new Edit(
            "a static field that define sets",
            "static class Config { static long k; }",
            "Config.k = «1|2»;",
            "Config.k"),
        new Edit(
            "a static list that define fills",
            "static final List<Long> KS = new ArrayList<>();",
            "List.of(«1L|2L»).forEach(k -> KS.add(k));",
            "KS.get(0)"),
        new Edit(
            "a static field that an unrelated initializer sets",
            "static class Config { static long k; } static class Plugin { static { Config.k = «1|2»; } static void load() {} }",
            "Plugin.load();",
            "Config.k"),
        new Edit(
            "a function in a static field",
            "static class Config { static LongSupplier f; } static long g() { return «1|2»; }",
            "Config.f = () -> g();",
            "Config.f.getAsLong()"),
        new Edit(
            "a static comparator",
            "static class Config { static final Comparator<String> ORDER = Comparator.comparing(s -> «|-»s.length()); }",
            "Config.ORDER.reversed();",
            "Config.ORDER.compare(\"a\", \"bb\")"),
        new Edit(
            "a system property that define sets",
            "",
            "System.setProperty(\"" + SETTING + "\", \"«1|2»\");",
            "Long.getLong(\"" + SETTING + "\")"),
        new Edit(
            "the same, under a computed name",
            "",
            "String name = \"" + SETTING + "\".trim(); System.setProperty(name, \"«1|2»\");",
            "Long.getLong(name)"),
        new Edit(
            "an overriding method",
            "static class Base { long f() { return 0; } } static class Sub extends Base { long f() { return «1|2»; } }",
            "Base base = new Sub();",
            "base.f()"),
        new Edit(
            "a new override",
            "static class Base { long f() { return 1; } } static class Sub extends Base { «|long f() { return 2; }» }",
            "",
            "new Sub().f()"),
        new Edit(
            "another superclass",
            "static class A { long f() { return 1; } } static class B extends A { long f() { return 2; } } static class Sub extends «A|B» {}",
            "A a = new Sub();",
            "a.f()"),
        new Edit(
            "a new interface",
            "interface Mark {} static class Box «|implements Mark» {}",
            "Object box = new Box();",
            "box instanceof Mark ? 1 : 2"),
        new Edit(
            "the interface of an array's class",
            "interface Mark {} static class Box «|implements Mark» {}",
            "",
            "(Object) new Box[0] instanceof Mark[] ? 1 : 2"),
        new Edit(
            "the interface of a matrix's class",
            "interface Mark {} static class Box «|implements Mark» {}",
            "",
            "(Object) new Box[1][1] instanceof Mark[][] ? 1 : 2"),
        new Edit(
            "a default method of a lambda",
            "interface F { long g(); default long f() { return g() + «1|2»; } }",
            "F f = () -> 1;",
            "f.f()"),
        new Edit(
            "a method that only the JDK calls",
            "static class Box { public String toString() { return \"«a|aa»\"; } }",
            "",
            "String.valueOf(new Box()).length()"),
        new Edit(
            "a method of a row that a map made",
            "static class Base { long f() { return 0; } } static class Sub extends Base { long f() { return «1|2»; } }",
            "source = rows.map(Base.class, row -> new Sub()).map(Row.class, base -> new Row(\"x\", base.f()));",
            "row.a()"),
        new Edit(
            "an enum's order",
            "enum Size { «S, L|L, S» }",
            "",
            "Enum.valueOf(Size.class, \"S\").ordinal()"),
        new Edit(
            "an enum constant's body",
            "enum Op { A { long f() { return «1|2»; } }; abstract long f(); }",
            "Op op = Op.A;",
            "op.f()"),
        new Edit(
            "a constructor that only a codec calls",
            "record Inner(long a) { Inner { a = Math.min(a, «1|2»); } } record Outer(String id, List<Inner> all) {}",
            "Codec<Outer> codec = Codec.of(Outer.class); RowWriter out = new RowWriter(); out.writeString(\"\"); out.writeBoolean(true); out.writeLong(9); out.writeBoolean(false); byte[] bytes = Arrays.copyOf(out.bytes(), 64);",
            "codec.read(new RowReader().reset(bytes, 0)).all().get(0).a()"),
        new Edit(
            "the order of a top list",
            "record Best(«|@Descending» long a) {}",
            "source = rows.groupBy(String.class, row -> \"\").reduce(\"best\", Reducers.min(Best.class, row -> new Best(row.a()))).map(Row.class, (id, best) -> new Row(id, best.a()));",
            "row.a()"),
        new Edit(
            "a class found by name",
            "public static class Hidden implements LongSupplier { public long getAsLong() { return «1|2»; } }",
            "",
            "call(() -> ((LongSupplier) Class.forName(\"Mine$\" + \"Hidden\".trim()).getConstructor().newInstance()).getAsLong())"),
        new Edit(
            "a method found by name, which define calls too",
            "static long k() { return «1|2»; }",
            "k();",
            "call(() -> Mine.class.getDeclaredMethod(\"k\").invoke(null))"),
        new Edit(
            "a field found by name, which define sets",
            "static long k;",
            "k = «1|2»;",
            "call(() -> Mine.class.getDeclaredField(\"k\").get(null))"),
        new Edit(
            "a captured Method",
            "static long one() { return 1; } static long two() { return 2; }",
            "var method = Arrays.stream(Mine.class.getDeclaredMethods()).filter(m -> m.getName().equals(\"«one|two»\")).findAny().get();",
            "call(() -> method.invoke(null))"),
        new Edit(
            "an annotation",
            "record Box(@Named(\"«a|aa»\") long a) {}",
            "",
            "Box.class.getRecordComponents()[0].getAnnotation(Named.class).value().length()"),
        new Edit(
            "an optional class that appears",
            "static class «Absent|Extra» {} static long f() { try { Class.forName(\"Mine$Extra\"); return 1; } catch (ClassNotFoundException e) { return 2; } }",
            "",
            "f()"),
        new Edit(
            "the code after a failed probe",
            "static long g() { return «1|2»; } static long f() { try { Class.forName(\"Absent\"); return 0; } catch (ClassNotFoundException e) { } return g(); }",
            "",
            "f()"),
        new Edit(
            "a resource",
            "",
            "",
            "read(Mine.class.getResourceAsStream(\"/k.txt\"))",
            Map.of("k.txt", "«1|2»")),
        new Edit(
            "a resource that an initializer reads",
            "static class Lazy { static final long K = read(Mine.class.getClassLoader().getResourceAsStream(\"k.txt\")); }",
            "",
            "Lazy.K",
            Map.of("k.txt", "«1|2»")),
        new Edit(
            "a resource that define reads",
            "",
            "long k = read(Mine.class.getResourceAsStream(\"/k.txt\"));",
            "k",
            Map.of("k.txt", "«1|2»")),
        new Edit(
            "a plug-in",
            "public static class One implements LongSupplier { public long getAsLong() { return 1; } } public static class Two extends One { public long getAsLong() { return 2; } }",
            "",
            "ServiceLoader.load(LongSupplier.class).findFirst().get().getAsLong()",
            Map.of("META-INF/services/java.util.function.LongSupplier", "Mine$«One|Two»")),
        new Edit(
            "a library's method",
            "",
            "",
            "Lib.f()",
            Map.of(
                "lib:Lib.java", "public class Lib { public static long f() { return «1|2»; } }")),
        new Edit(
            "a library's object",
            "",
            "Lib lib = new Lib(«1|2»);",
            "lib.k",
            Map.of(
                "lib:Lib.java",
                "public class Lib { public final long k; public Lib(long k) { this.k = k; } }")),
        new Edit(
            "a library's resource",
            "",
            "",
            "Lib.f()",
            Map.of(
                "lib:k.txt",
                "«1|2»",
                "lib:Lib.java",
                "public class Lib { public static long f() { return new Scanner(Lib.class.getResourceAsStream(\"k.txt\")).nextLong(); } }")),
        new Edit(
            "a class that now hides a library's",
            "",
            "",
            "Lib.f()",
            Map.of(
                "lib:Lib.java",
                "public class Lib { public static long f() { return 1; } }",
                "Shadow.java",
                "class «Lob|Lib» { public static long f() { return 2; } }")));
  }

  /** Changes that reach a step without a call or a field access in its own code. */
  static List<Edit> indirect() {
    String first = "job.output(\"first\", rows.map(Row.class, row -> %s), \"id\");";
    return List.of(
        new Edit(
            "a parameter that define stores in a static field",
            "static long k;",
            "k = job.parameters().integer(\"side\");",
            "k"),
        new Edit(
            "an object behind a static comparator, which define changes",
            "static class Weights { long k; long of(String s) { return s.length() * k; } } static class Config { static final Weights WEIGHTS; static final Comparator<String> ORDER; static { Weights own = new Weights(); WEIGHTS = own; ORDER = Comparator.comparing(own::of); } }",
            "Config.WEIGHTS.k = «1|-1»;",
            "Config.ORDER.compare(\"a\", \"bb\")"),
        new Edit(
            "a static formatter made from a value that define then clears",
            "static String pattern; static class Dates { static final java.time.format.DateTimeFormatter F = java.time.format.DateTimeFormatter.ofPattern(pattern); }",
            "pattern = \"«d|dd»\"; Dates.F.getZone(); pattern = null;",
            "Dates.F.format(java.time.LocalDate.EPOCH).length()"),
        new Edit(
            "a system property that define sets and a plug-in reads",
            "public static class Plugin implements LongSupplier { public long getAsLong() { return Long.getLong(\""
                + SETTING
                + "\"); } }",
            "System.setProperty(\"" + SETTING + "\", \"«1|2»\");",
            "ServiceLoader.load(LongSupplier.class).findFirst().get().getAsLong()",
            Map.of("META-INF/services/java.util.function.LongSupplier", "Mine$Plugin")),
        new Edit(
            "a digest that a security provider loads by name",
            DIGEST,
            "",
            "call(() -> java.security.MessageDigest.getInstance(\"Own\", new Own()).digest()[0])"),
        new Edit(
            "a registry that another step's initializer fills through a getter",
            "static class Registry { static final List<Long> KS = new ArrayList<>(); static List<Long> all() { return KS; } } static class Plugin { static { Registry.all().add(«1L|2L»); } static Row pass(Row row) { return row; } }",
            first.formatted("Plugin.pass(row)"),
            "Registry.all().get(0)"),
        new Edit(
            "a registry that both steps' initializers fill",
            "static class Registry { static final Map<String, Long> KS = new HashMap<>(); static { put(\"own\", 0); } static void put(String name, long k) { KS.put(name, k); } } static class Plugin { static { Registry.put(\"k\", «1|2»); } static Row pass(Row row) { return row; } }",
            first.formatted("Plugin.pass(row)"),
            "Registry.KS.get(\"k\")"),
        new Edit(
            "a singleton that another step's initializer sets up",
            "static class Config { static final Config ONE = new Config(); long k; void use(long k) { this.k = k; } } static class Plugin { static { Config.ONE.use(«1|2»); } static Row pass(Row row) { return row; } }",
            first.formatted("Plugin.pass(row)"),
            "Config.ONE.k"),
        new Edit(
            "a singleton that another step assigns to",
            "static class Config { static final Config ONE = new Config(); long k; }",
            first.formatted("{ Config.ONE.k = «1|2»; return row; }"),
            "Config.ONE.k"),
        new Edit(
            "a method handle",
            "static long k() { return «1|2»; } static long f() { try { return (long) java.lang.invoke.MethodHandles.lookup().findStatic(Mine.class, \"k\", java.lang.invoke.MethodType.methodType(long.class)).invokeExact(); } catch (Throwable e) { throw new IllegalStateException(e); } }",
            "",
            "f()"),
        new Edit(
            "an annotation that a class inherits",
            "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) «|@java.lang.annotation.Inherited» @interface Mark {} @Mark static class Base {} static class Sub extends Base {}",
            "",
            "Sub.class.isAnnotationPresent(Mark.class) ? 1 : 2"),
        new Edit(
            "a bridge to an inherited compareTo",
            "static class Base { long k; public int compareTo(Sub other) { return «|-»Long.compare(k, other.k); } } static class Sub extends Base implements Comparable<Sub> { Sub(long k) { this.k = k; } }",
            "",
            "Collections.max(List.of(new Sub(1), new Sub(2))).k"),
        new Edit(
            "the order of a record's fields",
            "record Best(«long a, long b|long b, long a») { static Best of(Row row) { return new Best(«row.a(), -row.a()|-row.a(), row.a()»); } }",
            "source = rows.groupBy(String.class, row -> \"\").reduce(\"best\", Reducers.min(Best.class, Best::of)).map(Row.class, (id, best) -> new Row(id, best.a()));",
            "row.a()"),
        new Edit(
            "one of the API's reducers for another",
            "",
            "source = rows.groupBy(String.class, row -> \"\").reduce(\"all\", Reducers.«exactSum|mean»(Row::a)).map(Row.class, (id, all) -> new Row(id, all.longValue()));",
            "row.a()"),
        new Edit(
            "min for max",
            "",
            "source = rows.groupBy(String.class, row -> \"\").reduce(\"all\", Reducers.«min|max»(Long.class, Row::a)).map(Row.class, Row::new);",
            "row.a()"),
        new Edit(
            "a codec's direction",
            "",
            "Codec<Long> codec = Codec.of(Long.class)«|.descending()»;",
            "{ RowWriter out = new RowWriter(); codec.write(out, 1L); return out.bytes()[0]; }"),
        new Edit(
            "which of a zip's columns is read",
            "",
            "Keyed<String, Long> one = rows.groupBy(String.class, new Id()).reduce(\"one\", Reducers.count()), two = rows.groupBy(String.class, new Id()).reduce(\"two\", Reducers.sum(Row::a)), read = «one|two»; source = Keyed.zip(\"both\", List.of(one, two), Row.class, (id, values) -> new Row(id, values.get(read, 0L)));",
            "row.a()"),
        new Edit(
            "a reversed comparator's second key",
            "",
            "Comparator<String> order = Comparator.<String>comparingInt(s -> 0).thenComparing(s -> s.length(), Comparator.«naturalOrder|reverseOrder»());",
            "order.compare(\"a\", \"bb\")"));
  }

  /** The API wraps each of these functions in one of its own, which must not hide it. */
  static List<Edit> composed() {
    String ranks = "byId.top(\"s\", 1, Long.class, Row::a, Row.class, %s)";
    String pair =
        "source.groupBy(String.class, new Id()).aggregate(\"s\", Two.class, Reducers.count(), %s).map(Row.class, it -> new Row(it.id(), it.a()))";
    String both =
        "rows.groupBy(String.class, it -> \"\").aggregate(\"s\", Two.class, %s).map(Row.class, it -> new Row(it.id(), it.a()))";
    String zip =
        "rows; Keyed<String, Long> one = %s, other = %s; source = Keyed.zip(\"s\", List.of(one, other), Row.class, (id, of) -> new Row(id, of.get(%s, 0L)))";
    String pushedDown =
        "rows; var totals = %s.map(Row.class, Row::new).groupBy(Cell.class, it -> new Cell(\"\", it.id())).totals(\"t\", Total.class, Row::a); job.output(\"t\", totals); source = totals.groupBy(String.class, Total::all).top(\"s\", 1, Row.class, it -> new Row(it.id(), it.a()))";
    String cells =
        "record Cell(String all, String id) {} record Total(String all, String id, long n, long a) {}";
    String two = "record Two(String id, long n, long a) {}";
    return List.of(
        step(
            "a reducer of an aggregate", two, pair.formatted("Reducers.sum(it -> it.a() «+|-» 1)")),
        step(
            "the kind of such a reducer",
            two,
            pair.formatted("«Reducers.sum(Row::a)|Reducers.count()»")),
        step(
            "the constructor of an aggregate's record",
            "record Two(String id, long n, long a) { Two { a «+|-»= 1; } }",
            pair.formatted("Reducers.sum(Row::a)")),
        step(
            "two of its fields change places",
            "record Two(String id, «long n, long a|long a, long n») {}",
            pair.formatted("Reducers.sum(Row::a)")),
        step(
            "two of its reducers change places",
            two,
            both.formatted(
                "«Reducers.count(), Reducers.sum(Row::a)|Reducers.sum(Row::a), Reducers.count()»")),
        step(
            "a minimum and a maximum change places",
            two,
            both.formatted(
                "Reducers.«min|max»(Long.class, Row::a), Reducers.«max|min»(Long.class, Row::a)")),
        step(
            "the limits of two of its reducers change places",
            "record Two(String id, List<Long> n, List<Long> all) { long a() { return all.size(); } }",
            both.formatted(
                "Reducers.top(«1|2», Long.class, Row::a), Reducers.top(«2|1», Long.class, Row::a)")),
        step(
            "a reducer whose step has the name of another",
            two,
            "rows.groupBy(String.class, new Id()).reduce(\"s.a\", Reducers.sum(it -> it.a() «+|-» 1)).map(Row.class, Row::new); source = "
                + pair.formatted("Reducers.sum(Row::a)")),
        step(
            "the constructor of the record of one reducer",
            "record One(String id, long a) { One { a «+|-»= 1; } }",
            "byId.aggregate(\"s\", One.class, Reducers.sum(Row::a)).map(Row.class, it -> new Row(it.id(), it.a()))"),
        step(
            "the order of a top-k's record",
            "record Rank(«|@dev.deltaforge.api.codec.Descending »long a) {}",
            "rows.groupAll().top(\"s\", 1, Rank.class, it -> new Rank(it.a())).map(Row.class, it -> new Row(\"\", it.a()))"),
        step(
            "a filter before a zip",
            "",
            zip.formatted("sums.filter((id, a) -> a «<|>» 6)", "sums", "one")),
        step(
            "a map of values before a zip",
            "",
            zip.formatted("sums.mapValues(Long.class, a -> a «+|-» 1)", "sums", "one")),
        step(
            "which of two filters a zip reads",
            "",
            zip.formatted(
                "sums.filter((id, a) -> a < 6)", "sums.filter((id, a) -> a > 6)", "«one|other»")),
        step(
            "a filter before published totals and their top-k",
            cells,
            pushedDown.formatted("sums.filter((id, a) -> a «<|>» 6)")),
        step(
            "a map of values before them",
            cells,
            pushedDown.formatted("sums.mapValues(Long.class, a -> a «+|-» 1)")),
        step(
            "the sides of a join of keys",
            "",
            "rows; var twice = sums.mapValues(Long.class, a -> 2 * a); source = «sums|twice».join(\"s\", «twice|sums», Row.class, (id, a, b) -> new Row(id, a - b))"),
        step(
            "a global aggregate",
            "record One(long a) {}",
            "rows.groupAll().aggregate(\"s\", One.class, Reducers.sum(it -> it.a() «+|-» 1)).map(Row.class, it -> new Row(\"\", it.a()))"),
        step(
            "the value of a top-k",
            "",
            "byId.top(\"s\", 1, Row.class, it -> new Row(it.id(), it.a() «+|-» 1))"),
        step("its k", "", "rows.groupAll().top(\"s\", «1|2», Row.class, it -> it)"),
        step("a ranked row", "", ranks.formatted("(id, rank, a) -> new Row(id, a «+|-» rank)")),
        step(
            "a class that makes ranked rows",
            "static class Ranker implements TriFunction<String, Integer, Long, Row> { public Row apply(String id, Integer rank, Long a) { return new Row(id, a «+|-» rank); } }",
            ranks.formatted("new Ranker()")),
        step("a filter of keys", "", "sums.filter((id, a) -> a «<|>» 6).map(Row.class, Row::new)"),
        step(
            "a map of values",
            "",
            "sums.mapValues(Long.class, a -> a «+|-» 1).map(Row.class, Row::new)"),
        step(
            "a flat map of keys",
            "",
            "sums.flatMap(Row.class, (id, a, out) -> out.accept(new Row(id, a «+|-» 1)))"),
        step(
            "a class for such a flat map",
            "static class Emit implements Keyed.FlatMapper<String, Long, Row> { public void accept(String id, Long a, Consumer<Row> out) { out.accept(new Row(id, a «+|-» 1)); } }",
            "sums.flatMap(Row.class, new Emit())"),
        step(
            "a join of keys",
            "",
            "sums.join(\"s\", sums, Row.class, (id, a, b) -> new Row(id, a «+|-» b))"),
        step(
            "a left join of keys",
            "",
            "sums.leftJoin(\"s\", sums, Row.class, (id, a, b) -> new Row(id, a «+|-» b.get()))"),
        step(
            "a join of rows to keys",
            "",
            "byId.join(\"s\", sums, Row.class, (it, b) -> new Row(it.id(), it.a() «+|-» b))"),
        step(
            "a left join of rows to keys",
            "",
            "byId.leftJoin(\"s\", sums, Row.class, (it, b) -> new Row(it.id(), it.a() «+|-» b.get()))"));
  }

  private static Edit step(String name, String members, String rows) {
    String setUp =
        """
        Groups<String, Row> byId = rows.groupBy(String.class, new Id());
        Keyed<String, Long> sums = byId.reduce("sums", Reducers.sum(Row::a));
        source = %s;""";
    return new Edit(name, members, setUp.formatted(rows), "row.a()");
  }

  static List<Edit> harmless() {
    Map<String, String> elsewhere =
        Map.of("Whole.java", WHOLE.formatted("«|job.toString();»"), "k.txt", "1");
    return List.of(
        new Edit("the job's own class", "", "", "row.a()", elsewhere),
        new Edit(
            "the same, when a function reads a resource",
            "",
            "",
            "read(Mine.class.getResourceAsStream(\"/k.txt\"))",
            elsewhere),
        new Edit(
            "the same, when a function fills a static cache",
            "static final Map<Long, Long> CACHE = new HashMap<>();",
            "",
            "CACHE.computeIfAbsent(row.a(), a -> a + 1)",
            elsewhere),
        new Edit("a resource that nothing reads", "", "", "row.a()", Map.of("k.txt", "«1|2»")),
        new Edit(
            "a class that no record has needed",
            "",
            "",
            "row.a() < 0 ? Rare.f() : 1",
            Map.of("Rare.java", "class Rare { static long f() { return «1|2»; } }")),
        new Edit(
            "a library's other class",
            "",
            "",
            "Lib.f()",
            Map.of(
                "lib:Lib.java",
                "public class Lib { public static long f() { return 1; } } class Lob { long k = «1|2»; }")),
        new Edit(
            "a class beside a failed probe",
            "static long f() { try { return Class.forName(\"Absent\").getMethods().length; } catch (ClassNotFoundException e) { return 1; } }",
            "",
            "f()",
            Map.of("Unused.java", "class «Unused|Added» {}")));
  }

  @BeforeEach
  void open() {
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    runner = new ThreadRunner(store.storage(), 1);
    engine = Lifecycle.engine(store, runner);
  }

  @AfterEach
  void close() {
    runner.close();
    store.close();
    System.clearProperty(SETTING);
  }

  @ParameterizedTest
  @MethodSource({"effective", "indirect", "composed"})
  void aStepThatAnEditCanAffectIsRebuiltAndAnotherIsKept(Edit edit) throws IOException {
    State old = build(edit);

    JobCode job = deploy(edit, 2);
    RunReport report = engine.run(job, Mode.AUTO);

    assertThat(engine.verify(job, 2).ok()).isTrue();
    assertThat(store.state(2).digest("table/edited")).isNotEqualTo(old.digest("table/edited"));
    assertThat(report.mode()).as(report.reason()).isEqualTo(Mode.INCREMENTAL);
    assertThat(store.state(2).segments("step/other"))
        .isNotEmpty()
        .isEqualTo(old.segments("step/other"));
    checkNextBatch(job);
  }

  @ParameterizedTest
  @MethodSource("harmless")
  void anEditThatCanAffectNoStepRebuildsNothing(Edit edit) throws IOException {
    State old = build(edit);

    JobCode job = deploy(edit, 2);
    RunReport report = engine.run(job, Mode.AUTO);

    assertThat(report.reason()).endsWith("every step keeps its state");
    assertThat(store.state(2).sets()).isEqualTo(old.sets());
    checkNextBatch(job);
  }

  @Test
  void soIsAStepThatReadsWhatAnotherStepsInitializerRegisters() throws IOException {
    String registry =
        """
        static class Registry {
          static final List<Long> KS = new ArrayList<>();
          static void register(long k) { KS.add(k); }
        }
        static class Plugin {
          static { Registry.register(«1|2»); }
          static Row pass(Row row) { return row; }
        }""";
    String first = "job.output(\"first\", rows.map(Row.class, row -> Plugin.pass(row)), \"id\");";
    Edit edit = new Edit("registry", registry, first, "Registry.KS.get(0)");

    checkNewAnswer(edit, build(edit));
  }

  @Test
  void soIsEveryStepOfAJobThatInstallsASecurityProvider() throws IOException {
    Edit edit =
        new Edit(
            "provider",
            DIGEST,
            "java.security.Security.addProvider(new Own());",
            "call(() -> java.security.MessageDigest.getInstance(\"Own\").digest()[0])");

    checkNewAnswer(edit, build(edit));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeploymentHasNoImagePlugInOfAnEarlierOne(boolean isInServices) throws IOException {
    String plugIn =
        """
        public static class Own extends javax.imageio.spi.ImageInputStreamSpi {
          public Own() { super("us", "1", Long.class); }
          public void onRegistration(javax.imageio.spi.ServiceRegistry registry, Class<?> category) {
            if (!registry.contains(this)) throw new IllegalStateException("another registry");
          }
          public String getDescription(Locale locale) { return ""; }
          public javax.imageio.stream.ImageInputStream createInputStreamInstance(Object from, boolean cache, java.io.File in) {
            return new javax.imageio.stream.MemoryCacheImageInputStream(new java.io.ByteArrayInputStream(new byte[] {«1|2»}));
          }
        }""";
    Edit edit =
        new Edit(
            "image plug-in",
            plugIn,
            isInServices
                ? ""
                : "javax.imageio.spi.IIORegistry.getDefaultInstance().registerServiceProvider(new Own());",
            "call(() -> javax.imageio.ImageIO.createImageInputStream(1L).readByte())",
            isInServices
                ? Map.of("META-INF/services/javax.imageio.spi.ImageInputStreamSpi", "Mine$Own")
                : Map.of());

    checkNewAnswer(edit, build(edit));
    assertThat(ImageIO.createImageInputStream(1L)).isNull();
  }

  @Test
  void aClassThatIsInitializedOnlyToBeInspectedFindsItsOwnPlugIns() throws IOException {
    String plugIns =
        """
        public interface Weight { long of(Row row); }
        public static class Own implements Weight { public long of(Row row) { return «1|2»; } }
        static class Weights {
          static final Weight FIRST = ServiceLoader.load(Weight.class).findFirst().get();
          static long of(Row row) { return FIRST.of(row); }
        }""";
    // A method reference loads its class, but leaves the initializer to the first call.
    String setUp = "ToLongFunction<Row> weight = Weights::of;";
    Map<String, String> files = Map.of("META-INF/services/Mine$Weight", "Mine$Own");
    Edit edit = new Edit("plug-in", plugIns, setUp, "weight.applyAsLong(row)", files);

    checkNewAnswer(edit, build(edit));
  }

  private void checkNewAnswer(Edit edit, State old) throws IOException {
    JobCode job = deploy(edit, 2);
    engine.run(job, Mode.AUTO);

    assertThat(engine.verify(job, 2).ok()).isTrue();
    assertThat(store.state(2).digest("table/edited")).isNotEqualTo(old.digest("table/edited"));
  }

  @Test
  void aPendingBatchCanCorrectTheRecordThatTheNewCodeFailsOn() throws IOException {
    Edit edit = new Edit("strict", "", "", "«row.a()|100 / (row.a() - 5)»");
    build(edit);
    JobCode job = deploy(edit, 2);
    assertThatThrownBy(() -> engine.run(job, Mode.AUTO)).hasMessageContaining("by zero");

    submit("{\"id\":\"a\",\"a\":6}");

    assertThat(engine.run(job, Mode.INCREMENTAL).mode()).isEqualTo(Mode.FULL);
    assertThat(engine.verify(job, 2).ok()).isTrue();
  }

  @Test
  void theInputIsMappedOnlyOnceIfMostOfItIsAboutToBeReplaced() throws IOException {
    Edit edit = new Edit("map", "", "", "row.a() «+|-» 1");
    build(edit);
    JobCode job = deploy(edit, 2);
    submit("{\"id\":\"a\",\"a\":6}\n{\"id\":\"b\",\"a\":8}");

    RunReport report = engine.run(job, Mode.AUTO);

    assertThat(report.stages().stream().flatMap(stage -> stage.steps().stream()))
        .extracting(RunReport.StepReport::name)
        .containsOnlyOnce("map rows");
    assertThat(engine.verify(job, 2).ok()).isTrue();
  }

  @Test
  void damageToTheStateThatIsReplayedTurnsTheBackfillIntoAFullRun() throws IOException {
    Edit edit = newTable();
    State old = build(edit);
    Files.delete(folder.resolve("store").resolve(old.segments("step/most").get(0).file()));

    JobCode job = deploy(edit, 2);

    assertThat(engine.run(job, Mode.AUTO).reason()).contains("saved state is damaged");
    assertThat(engine.verify(job, 2).ok()).isTrue();
  }

  @Test
  void aNewTableIsFilledFromSavedStateWithoutReadingTheInput() throws IOException {
    build(newTable());
    JobCode job = deploy(newTable(), 2);

    RunReport report = engine.run(job, Mode.AUTO);

    assertThat(report.stages().stream().flatMap(stage -> stage.steps().stream()))
        .extracting(RunReport.StepReport::name)
        .containsExactly("most", "table added");
    assertThat(store.head().table("added").digest().rows()).isEqualTo(2);
    checkNextBatch(job);
  }

  @Test
  void aFullRunThatIsAskedForKeepsNothing() throws IOException {
    State old = build(newTable());

    assertThat(engine.run(deploy(newTable(), 2), Mode.FULL).mode()).isEqualTo(Mode.FULL);
    assertThat(store.state(2).segments("step/other"))
        .doesNotContainAnyElementsOf(old.segments("step/other"));
  }

  private static Edit newTable() {
    return new Edit(
        "new table",
        "",
        """
        Rows<Row> most = rows.groupBy(String.class, new Id()).reduce("most", Reducers.max(Long.class, Row::a)).map(Row.class, Row::new);
        source = most;""",
        "row.a()",
        Map.of(
            "Whole.java",
            WHOLE.formatted("«|job.output(\"added\", job.include(Mine.class), \"id\");»")));
  }

  /** Replacing a record checks that the old one still maps to what its saved hash says. */
  private void checkNextBatch(JobCode job) throws IOException {
    submit("{\"id\":\"a\",\"a\":11}\n{\"id\":\"b\",\"deleted\":true}");
    RunReport report = engine.run(job, Mode.INCREMENTAL);
    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(engine.verify(job, report.version()).ok()).isTrue();
  }

  private State build(Edit edit) throws IOException {
    JobCode job = deploy(edit, 1);
    submit("{\"id\":\"a\",\"a\":5}\n{\"id\":\"b\",\"a\":7}");
    engine.run(job, Mode.AUTO);
    return store.state(1);
  }

  private void submit(String lines) throws IOException {
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      ingest.submit(Submission.fresh(), List.of(Files.writeString(folder.resolve("batch"), lines)));
    }
  }

  private JobCode deploy(Edit edit, int side) throws IOException {
    Map<String, String> own = new HashMap<>();
    Map<String, String> library = new HashMap<>();
    UnaryOperator<String> choose = text -> EDIT.matcher(text).replaceAll("$" + side);
    own.put("Source.java", SOURCE);
    own.put("Whole.java", WHOLE.formatted(""));
    own.put("Mine.java", choose.apply(JOB.formatted(edit.members, edit.setUp, edit.value)));
    edit.files.forEach(
        (name, text) ->
            (name.startsWith("lib:") ? library : own)
                .put(name.replace("lib:", ""), choose.apply(text)));
    List<Path> jars = new ArrayList<>();
    if (!library.isEmpty()) {
      jars.add(JobJars.of(folder, "lib.jar", library, List.of()));
    }
    jars.add(0, JobJars.of(folder, "mine.jar", own, jars));
    boolean hasParameter = edit.setUp.contains("parameters()");
    return Jobs.deploy(store, "Whole", jars, hasParameter ? Map.of("side", "" + side) : Map.of());
  }
}
