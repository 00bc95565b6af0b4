package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.FunctionSignature;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For each way to give a function its prompt, exactly which edits count as edits of it. */
class FunctionSignatureTest {
  private static final List<String> EDITS =
      List.of("text", "resource", "param", "file", "env", "property", "step", "define");

  private static final String SOURCE =
      """
      import java.nio.file.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Part(String text) { public String toString() { return %4$s; } }
        record Question(List<Part> parts) {}
        %1$s
        public void define(Pipeline job) {
          String param = job.parameters().string("param");
          Path file = job.file("file");
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"))@define@;
          %2$s
          var ask = dev.deltaforge.api.costly.CostlyMap.of("ask", Question.class, String.class, %3$s).version("1");
          job.output("out", notes.costlyMap(ask, note -> null, Note.class, (note, answer) -> new Note("@step@" + param, answer)), "id");
        }
      }""";

  @TempDir Path folder;
  private final Map<String, Path> jars = new HashMap<>();

  @ParameterizedTest(name = "{3}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          none | ; | ; | q -> "fixed"
          text | ; | ; | q -> "@text@"
          text | ; | ; | q -> "nested " + q
          param | ; | ; | q -> param
          file | ; | ; | q -> Files.readString(file)
          env | ; | ; | q -> System.getenv("PROMPT")
          property | ; | ; | q -> System.getProperty("my.prompt", "usual")
          env property | ; | ; | q -> System.getenv(q == null ? "PROMPT" : "OTHER")
          env | static final String P = System.getenv("PROMPT"); | ; | q -> P
          param | static String p; | p = param; | q -> p
          param | static class Held { static String p; } | Held.p = param; | q -> Held.p
          text | static final Map<String, String> M = new HashMap<>(); | M.put("a", "@text@"); | q -> M.get("a")
          param | transient String p; | p = param; | q -> p
          text | ; | var words = Set.of("a", "b", "@text@"); | q -> "" + words.contains("c")
          text env | static class Lazy { static final Object P = new StringBuffer("@text@" + System.getenv("PROMPT")); static String ask(Question q) { return "" + P; } } | ; | Lazy::ask
          text | interface Model { String ask(); } | Model model = new Model() { public String ask() { return "@text@"; } }; | q -> model.ask()
          text | static class Base { public String toString() { return "@text@"; } } static class Sub extends Base {} | ; | q -> "" + new Sub()
          none | ; | var http = java.net.http.HttpClient.newHttpClient(); | q -> "" + http.version()
          text | ; | var http = java.net.http.HttpClient.newBuilder().connectTimeout(java.time.Duration.ofSeconds("@text@".equals("old") ? 1 : 2)).build(); | q -> "" + http.connectTimeout()
          text param file define | static javax.net.ssl.SSLContext tls(String name) { try { var own = javax.net.ssl.SSLContext.getInstance("TLS"); own.init(null, null, null); return own; } catch (Exception e) { throw new Error(name); } } | var http = java.net.http.HttpClient.newBuilder().sslContext(tls("@text@")).build(); | q -> "" + http.version()
          text param file define | ; | var http = java.net.http.HttpClient.newBuilder().sslParameters(new javax.net.ssl.SSLParameters(null, new String[] {"@text@"})).build(); | q -> "" + http.version()
          text | ; | var http = java.net.http.HttpClient.newBuilder().followRedirects(java.net.http.HttpClient.Redirect.values()["@text@".equals("old") ? 0 : 1]).build(); | q -> "" + http.followRedirects()
          text param file define | ; | var cookies = new java.net.CookieManager(); cookies.getCookieStore().add(null, new java.net.HttpCookie("a", "@text@")); var http = java.net.http.HttpClient.newBuilder().cookieHandler(cookies).build(); | q -> "" + http.cookieHandler()
          resource env property step define | ; | ; | q -> "" + new java.util.zip.ZipFile(System.getProperty("java.class.path")).getEntry("prompt").getCrc()
          text | enum Kind { A { public String toString() { return "@text@"; } } } | ; | q -> "" + Kind.valueOf("A")
          text param file define | ; | var request = java.net.http.HttpRequest.newBuilder(java.net.URI.create("http://127.0.0.1/@text@")); | q -> "" + request.build()
          text param file define | ; | var format = new java.text.MessageFormat("@text@"); | q -> format.format(q)
          text param file define | ; | var both = Function.<String>identity().andThen(it -> "@text@"); | q -> both.apply("")
          text param file define | ; | System.setProperty("my.own", "@text@"); | q -> System.getProperty("my.own")
          text param file define | ; | Path made = job.scratch().resolve("p"); try { Files.writeString(made, "@text@"); } catch (Exception e) { throw new Error(e); } | q -> Files.readString(made)
          text param file define | ; | try { Files.writeString(job.scratch().resolve("p"), "@text@"); } catch (Exception e) { throw new Error(e); } | q -> Files.readString(Path.of(System.getProperty("java.io.tmpdir"), "p"))
          text | static final List<String> R = new ArrayList<>(); static class Reg { static { R.add("@text@"); } static void touch() {} } | ; | q -> { Reg.touch(); return "" + R; }
          text | interface P { String V = "@text@".trim(); } static class C implements P { static String ask() { return V; } } | new C(); | q -> C.ask()
          text | interface P { default String ask() { return "@text@"; } } static class C implements P {} | P c = new C(); | q -> c.ask()
          text param file define | static final ThreadLocal<String> P = ThreadLocal.withInitial(() -> "@text@"); | ; | q -> P.get()
          param file | ; | var all = job.parameters(); | q -> all.string("param")
          text param file define | static final java.util.concurrent.BlockingQueue<java.util.concurrent.CompletableFuture<String>> Q = new java.util.concurrent.LinkedBlockingQueue<>(); | var worker = new Thread(new java.util.concurrent.FutureTask<>(() -> Q.take().complete("@text@"))); worker.setDaemon(true); worker.start(); | q -> { var answer = new java.util.concurrent.CompletableFuture<String>(); Q.add(answer); return answer.get(); }
          text param file define | ; | var prompts = Collections.unmodifiableMap(new HashMap<String, String>() { public String get(Object key) { return "@text@"; } }); | q -> prompts.get("a")
          text | ; | var defaults = new Properties(); defaults.put("p", "@text@"); var all = new Properties(defaults); | q -> all.getProperty("p")
          text | enum Model { old, NEW } | Model m = Model.values()["@text@".equals("old") ? 0 : 1]; | q -> switch (m) { case old -> "a"; default -> "b"; }
          resource param file env property step define | static class Model { static { System.loadLibrary("model"); } static native String ask(); } | ; | q -> Model.ask()
          resource env property step define | ; | ; | q -> new String(Mine.class.getResourceAsStream("prompt").readAllBytes())
          resource param env property step define | public static String p; | p = param; | q -> "" + Class.forName("Mine").getField("p").get(null)
          """)
  void theseEditsCount(String expected, String members, String statements, String function)
      throws IOException {
    String nested = function.contains("nested") ? "\"@text@\"" : "text";
    String source = SOURCE.formatted(members, statements, function, nested);
    assertEditsThatCount(expected, source);
  }

  private void assertEditsThatCount(String expected, String source) throws IOException {
    FunctionSignature first = signatureAfter("none", source);
    assertThat(signatureAfter("none", source)).isEqualTo(first);

    for (String edit : EDITS) {
      assertThat(!signatureAfter(edit, source).matches(first))
          .as("whether an edit of the %s counts", edit)
          .isEqualTo(expected.contains(edit));
    }
  }

  @ParameterizedTest
  @CsvSource({"param, prompt", "text param file, format.format(q)"})
  void aMapInAModuleGoesByThatModulesValues(String expected, String answer) throws IOException {
    String source =
        """
      public class Mine implements Job {
        record Note(String id, String text) {}
        public static class Asking implements JobModule<Rows<Note>> {
          static String prompt;
          public Rows<Note> define(Pipeline job) {
            prompt = job.parameters().string("param");
            var format = new java.text.MessageFormat("@text@");
            var ask = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, q -> %s).version("1");
            return job.input(Input.of("notes", Note.class, "id")).costlyMap(ask, Note::text, Note.class, (note, answer) -> note);
          }
        }
        public void define(Pipeline job) {
          job.file("file");
          job.output("out", job.include(Asking.class).filter(note -> note.id().equals("@step@")), "id");
        }
      }""";
    assertEditsThatCount(expected, source.formatted(answer));
  }

  private FunctionSignature signatureAfter(String edit, String template) throws IOException {
    UnaryOperator<String> value = part -> part.equals(edit) ? "new" : "old";
    String source =
        template
            .replace("@text@", value.apply("text"))
            .replace("@step@", value.apply("step"))
            .replace("@define@", edit.equals("define") ? ".filter(note -> true)" : "");
    String key = source + value.apply("resource");
    if (!jars.containsKey(key)) {
      Map<String, String> entries = Map.of("Mine.java", source, "prompt", value.apply("resource"));
      jars.put(key, JobJars.of(folder, "mine.jar", entries, List.of()));
    }
    var declared =
        new Declarations(
            Map.of("PROMPT", value.apply("env")),
            Map.of("my.prompt", value.apply("property")),
            Set.of(),
            Set.of(),
            source.contains("loadLibrary") ? Set.of("model") : Set.of());
    Path file = Files.writeString(folder.resolve("prompt.txt"), value.apply("file"));
    var job =
        new CandidateJob(
            new JobOrigin(
                "Mine",
                List.of("" + jars.get(key)),
                Map.of("param", value.apply("param")),
                declared),
            Map.of("file", LocalCopy.snapshot("file", file)),
            Optional.of(Region.ofThisProcess()));
    return job.functions().byAnswers().values().iterator().next();
  }
}
