package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.JobRead;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a step reads changes, while the job's jars and parameters stay the same. */
class RedeployTest {
  private static final String SETTING = "redeploy.test";
  private static final String SOURCE =
      """
      import java.nio.file.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, long count) {}
        static String prefix, second, third;
        static long started;
        static final Set<String> LISTED = new HashSet<>(), CACHE = new HashSet<>();
        public void define(Pipeline job) {
          try { prefix = Files.readString(Path.of(job.parameters().string("file"))); }
          catch (java.io.IOException e) { throw new IllegalStateException(e); }
          try { Files.createTempFile(Path.of(job.parameters().string("file")).getParent(), "", ".define"); }
          catch (java.io.IOException e) { throw new IllegalStateException(e); }
          second = third = prefix;
          LISTED.add(prefix);
          started = System.nanoTime();
          Rows<Note> notes = job.input(Input.of("notes", Note.class, "id"));
          job.output("words", notes.groupBy(String.class, note -> %s + "-" + note.text())
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
          job.output("notes", notes, "id");
        }
      }""";

  private static final String READ =
      "static String read(Path file) { try { return Files.readString(file); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }";

  @TempDir Path folder;
  private WordStore words;
  private Store store;
  private Path jar;
  private int restarts;

  @BeforeEach
  void open() {
    store = Store.create(new LocalStorage(folder.resolve("store")), 2);
    words = new WordStore(store);
    write("old");
  }

  @AfterEach
  void close() {
    words.close();
    System.clearProperty(SETTING);
  }

  @Test
  void aChangedFileRebuildsTheStepsThatReadIt() throws IOException {
    build("prefix");
    write("new");

    assertThat(deployer().preview(store).steps())
        .filteredOn(step -> step.action().equals("rebuild"))
        .extracting(BackfillReport.Step::name)
        .containsExactlyInAnyOrder("count", "table words");
    deployer().deployTo(store);
    assertThat(words.states()).containsExactly("building", "live");
    assertThat(words.run().reason()).contains("the same jars were deployed again");

    assertThat(words.tick().warnings()).isEmpty();
    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void anUnchangedJobIsLiveAtOnce() throws IOException {
    build("prefix");
    for (String prefix : List.of("new", "newer")) {
      assertThat(deployer().preview(store).change()).isEmpty();
      deployer().deployTo(store);
      assertThat(words.run().mode()).isEqualTo(Mode.NONE);

      write(prefix);
      deployer().deployTo(store);
      words.run();
    }
    assertThat(words.words()).contains("newer-fox");
  }

  @Test
  void aBuildIsKeptOnlyIfTheJobThatIsDeployedMeanwhileReadsTheSame() throws IOException {
    build("prefix");
    write("new");
    deployer().deployTo(store);
    assertThat(words.build(() -> deployer().deployTo(store))).isPresent();

    write("newer");
    deployer().deployTo(store);
    Runnable editAndDeploy =
        () -> {
          write("newest");
          deployer().deployTo(store);
        };
    assertThat(words.build(editAndDeploy)).isEmpty();

    words.run();
    assertThat(words.words()).contains("newest-fox");
  }

  @Test
  void anExecutorDoesNotTakeTheJobThatItHasCachedForOneThatCameBack() throws Exception {
    build("prefix");
    assertThat(prefixOnAnExecutor(Jobs.current(store))).isEqualTo("old");
    words.deploy(WordStore.jar(folder, "other"));
    words.run();
    write("new");

    assertThat(prefixOnAnExecutor(deployer().deployTo(store).job())).isEqualTo("new");
  }

  @Test
  void norTheOneThatItDefinedDuringAnEditThatWasUndone() throws Exception {
    build("prefix");
    write("mistake");
    assertThat(prefixOnAnExecutor(Jobs.current(store))).isEqualTo("mistake");
    write("old");

    JobCode again = deployer().deployTo(store).job();

    assertThat(again.identity()).isEqualTo(store.head().job());
    assertThat(prefixOnAnExecutor(again)).isEqualTo("old");
  }

  @Test
  void withoutADeploymentTheNextRunRebuildsTheStepsThatReadIt() throws IOException {
    build("prefix");
    assertThat(Jobs.warnings(store)).isEmpty();
    write("new");
    restart();

    assertThat(Jobs.warnings(store)).singleElement().asString().contains("Mine.prefix", "'count'");
    assertThat(words.run().warnings()).hasSize(1);
    assertThat(words.verifyWarnings()).singleElement().asString().contains("Mine.prefix");
    RunReport run = words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
    assertThat(run.reason()).contains("Mine.prefix", "'count'").doesNotContain("'table notes'");
    assertThat(run.warnings()).isEmpty();
    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"System.getProperty", "setting"})
  void eachVersionIsMadeWithOneValueOfASetting(String call) throws IOException {
    System.setProperty(SETTING, "old");
    build(
        call + "(\"" + SETTING + "\")",
        "static String setting(String name) { return System.getProperty(name); }");
    for (String value : List.of("new", "old", "new")) {
      System.setProperty(SETTING, value);

      long foxes = words.tick().inputVersion();

      assertThat(words.words())
          .contains("[{\"word\":\"%s-fox\",\"count\":%d}]".formatted(value, foxes));
    }
  }

  @Test
  void soItIsIfTwoKeysInAClosedObjectSwapTheirValues() throws IOException {
    String job =
        SOURCE
            .formatted("lookUp.apply(\"old\")")
            .replace(
                "LISTED.add(prefix);",
                "var map = new HashMap<>(Map.of(\"old\", \"b\", \"new\", \"b\")); map.put(prefix, \"a\"); Function<String, String> get = map::get, lookUp = get.andThen(String::trim);");
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    deployer().deployTo(store);
    words.tick();
    write("new");
    restart();

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"b-fox\",\"count\":2}]");
  }

  @Test
  void soItIsIfAStepHasAnUnknownDependencyAndARandomSeedBesides() throws IOException {
    String job =
        SOURCE
            .formatted("(wanted.test(\"old\") && System.nanoTime() != 0)")
            .replace(
                "static long started;", "static long started; static Predicate<String> wanted;")
            .replace(
                "LISTED.add(prefix);",
                "wanted = Predicate.<String>isEqual(prefix).and(Predicate.isEqual(started).negate());");
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    deployer().deployTo(store);
    words.tick();
    restart();
    assertThat(words.tick().reason()).doesNotContain("changed");
    write("new");
    restart();

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"false-fox\",\"count\":3}]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsIfAFileIsReadOnFirstUse(boolean restarts) throws IOException {
    Path list = Files.writeString(folder.resolve("list.txt"), "old");
    String holder =
        "static class Holder { static final String LIST; static { try { LIST = Files.readString(Path.of(\"%s\")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } } }";
    build("Holder.LIST", holder.formatted(list));
    assertThat(words.tick().reason()).doesNotContain("changed");
    Files.writeString(list, "new");
    if (restarts) {
      restart();
    }

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":3}]");
  }

  @Test
  void aWorkerWithAnotherValueStopsTheRun() throws IOException {
    build("prefix");
    words.submit("notes", "fox");
    List<JobName> sent = new ArrayList<>();
    words.publishOn(job -> sent.add(JobName.of(job)));
    JobName name = sent.get(0);
    write("outdated");

    assertThatThrownBy(() -> name.load(store.storage()))
        .hasMessageContaining("On a worker, the static field Mine.prefix");

    write("old");
    assertThat(name.load(store.storage())).isNotNull();
  }

  /** Each is a step's value and the members that it needs. FOLDER has the edited files. */
  static List<Arguments> aValueThatIsHardToSeeMixesNoRows() {
    String held =
        "static %s HELD; static String load() { return read(Path.of(\"FOLDER/prefix\")); } static { HELD = %s; }";
    return List.of(
        Arguments.of(
            "Arrays.hashCode(HELD.getEncoded())",
            held.formatted(
                "java.security.Key",
                "new javax.crypto.spec.SecretKeySpec(load().getBytes(), \"AES\")")),
        Arguments.of(
            "HELD.get(0)",
            held.formatted("java.nio.ByteBuffer", "java.nio.ByteBuffer.wrap(load().getBytes())")),
        Arguments.of(
            "HELD.weight",
            "static class Model { double weight = load().charAt(0); Object loaded = java.time.Instant.now(); long nanos = System.nanoTime(); }"
                + held.formatted("Model", "new Model()")),
        Arguments.of(
            "Lazy.LIST",
            "static class Lazy { static final String LIST = read(Path.of(\"FOLDER\", \"conf\", \"words\")); }"),
        Arguments.of("HELD", held.formatted("transient String", "load()")),
        Arguments.of(
            "HELD.getTextContent()",
            "static org.w3c.dom.Node text(String text) { try { return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().newDocument().createTextNode(text); } catch (Exception e) { throw new IllegalStateException(e); } }"
                + held.formatted("org.w3c.dom.Node", "text(load())")),
        Arguments.of(
            "HELD.limit",
            "static class Model { long limit = load().charAt(0), loaded = System.nanoTime(); }"
                + held.formatted("Model", "new Model()")));
  }

  @ParameterizedTest
  @MethodSource
  void aValueThatIsHardToSeeMixesNoRows(String value, String members) throws IOException {
    Path list =
        Files.writeString(Files.createDirectory(folder.resolve("conf")).resolve("words"), "old");
    build(value, READ + members.replace("FOLDER", folder.toString()));
    write("new");
    Files.writeString(list, "new");
    restart();

    words.tick();

    assertThat(words.words()).contains("\"count\":2");
  }

  /** FILE is a path that no literal names. */
  static List<String> aFileThatAStepIsSeenToReadMixesNoRows() {
    return List.of(
        "return Files.readString(FILE);",
        "System.getenv().keySet().size(); return System.getProperty(\"REDEPLOY.TEST\".toLowerCase(Locale.ROOT), \"old\");",
        "try (var all = Files.walk(FILE.getParent().getParent().resolve(\"tree\"))) { return all.filter(Files::isRegularFile).filter(it -> read(it).isEmpty()).count() > 1 ? \"new\" : \"old\"; }",
        "try (var all = Files.walk(FILE.getParent().getParent().resolve(\"bare\"))) { return all.count() > 2 ? \"new\" : \"old\"; }",
        "try (var all = Files.find(FILE.getParent().getParent().resolve(\"tree\"), 2, (it, about) -> it.endsWith(\"rule\"))) { return all.count() > 0 ? \"new\" : \"old\"; }",
        "String[] word = {\"old\"}; Files.walkFileTree(FILE.getParent().getParent().resolve(\"tree\"), new SimpleFileVisitor<Path>() { public FileVisitResult visitFile(Path it, java.nio.file.attribute.BasicFileAttributes about) { if (it.endsWith(\"rule\")) word[0] = \"new\"; return FileVisitResult.CONTINUE; } }); return word[0];",
        "return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new org.xml.sax.InputSource(new java.io.StringReader(\"<!DOCTYPE a [<!ENTITY w SYSTEM '\" + FILE.toUri() + \"'>]><a>&w;</a>\"))).getDocumentElement().getTextContent();",
        "FILE.toFile().createNewFile(); return Files.readString(FILE);",
        "interface In { String of(Path file) throws Exception; } In in = Files::readString; return in.of(FILE);",
        "interface In { java.io.Reader of(java.io.File file) throws Exception; } In in = java.io.FileReader::new; try (var all = new Scanner(in.of(FILE.toFile()))) { return all.next(); }",
        "return System.getProperties().getProperty(\"REDEPLOY.TEST\".toLowerCase(Locale.ROOT), \"old\");",
        "return Optional.of(\"REDEPLOY.TEST\".toLowerCase(Locale.ROOT)).map(System::getProperty).orElse(\"old\");",
        "if (CACHE.isEmpty()) CACHE.add(Files.readString(FILE)); return CACHE.iterator().next();",
        "try (var in = new java.io.RandomAccessFile(FILE.toString(), \"r\")) { return in.readLine(); }",
        "try (var in = new java.io.RandomAccessFile(FILE.toFile(), \"rw\")) { return in.readLine(); }",
        "try (var in = java.nio.channels.FileChannel.open(FILE, Set.of(StandardOpenOption.READ))) { return new Scanner(in).next(); }",
        "try (var in = FILE.toUri().toURL().openStream()) { return new String(in.readAllBytes()); }",
        "Files.writeString(Path.of(FILE + \".out\"), \"\" + UUID.randomUUID()); return Files.readString(FILE);",
        "Path copy = Files.createTempFile(FILE.getParent(), \"\", \"\"); Files.copy(FILE, copy, StandardCopyOption.REPLACE_EXISTING); return Files.readString(copy);",
        "Path more = Path.of(FILE + \".new\"); return Files.exists(more) ? \"new\" + Files.readString(more) : \"old\";",
        "return FILE.toFile().getParentFile().list().length > 1 ? \"new\" : \"old\";",
        "return System.getProperty(\"%s\".toLowerCase(Locale.ROOT), \"old\");"
            .formatted(SETTING.toUpperCase(Locale.ROOT)));
  }

  @ParameterizedTest
  @MethodSource
  void aFileThatAStepIsSeenToReadMixesNoRows(String body) throws IOException {
    Path list = buildReading(body);
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    restart();
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    Files.writeString(list, "new");
    Files.writeString(Path.of(list + ".new"), "");
    Files.writeString(folder.resolve("tree/below/rule"), "");
    Files.writeString(folder.resolve("bare/below/rule"), "");
    System.setProperty(SETTING, "new");
    if (body.contains("\"rw\"")) {
      // To the process that has opened it, such an edit looks like its own.
      restart();
    }

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":4}]");
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void norDoesOneThatIsEditedDuringARun() throws IOException {
    Path list =
        buildReading(
            """
            try (var in = java.nio.channels.FileChannel.open(FILE)) {
              String word = new Scanner(in).next();
              Path next = Path.of(FILE + ".new");
              // Reflection stands for another process.
              if (word.equals("old")) java.io.File.class.getMethod("renameTo", java.io.File.class).invoke(next.toFile(), FILE.toFile());
              return word;
            }""");
    Files.writeString(Path.of(list + ".new"), "new");
    words.submit("notes", "fox");

    assertThatThrownBy(() -> words.publish(Mode.FULL)).hasMessageContaining("During the run");
    words.publish(Mode.INCREMENTAL);

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void norDoesADefaultThatTheJobHasWritten() throws IOException {
    Path list =
        buildReading(
            "Path mine = Path.of(FILE + \".mine\"); if (!Files.exists(mine)) Files.writeString(mine, \"old\"); return Files.readString(mine);");
    restart();
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    Files.writeString(Path.of(list + ".mine"), "new");
    restart();

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":3}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new ProcessBuilder(\"sh\", \"-c\", \"true; cat $0\", \"\" + FILE).start()",
        "ProcessBuilder.startPipeline(List.of(new ProcessBuilder(\"cat\", \"\" + FILE))).get(0)",
        "Runtime.getRuntime().exec(\"cat \" + FILE)",
        "Runtime.getRuntime().exec(new String[] {\"cat\", \"\" + FILE}, null, null)"
      })
  void norDoesAFileThatAnotherProgramReads(String start) throws IOException {
    Path list =
        buildReading("return new String(%s.getInputStream().readAllBytes());".formatted(start));
    Files.writeString(list, "new");

    assertThat(words.tick().reason()).contains("starts the program");
    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void aProgramThatAsksAboutTheMachineOrThatALibraryStartsAsItLoadsMakesNoRunFull()
      throws IOException {
    String library =
        """
        package org.library;
        public class Shell {
          static { run("ls", "/"); }
          public static int run(String... command) {
            try { return new ProcessBuilder(command).start().waitFor(); }
            catch (Exception e) { throw new IllegalStateException(e); }
          }
        }""";
    String job = SOURCE.formatted("org.library.Shell.run(\"sh\", \"-c\", \"uname -a | cut -c1\")");
    jar =
        JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Shell.java", library), List.of());
    deployer().deployTo(store);
    words.tick();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  /** A link's target stands for a service's answer, since no read of it is noted. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "XPathFactory.newInstance().newXPath().compile(answer)",
        "xslt.newTemplates(new StreamSource(new StringReader(sheet)))",
        "xslt.newTemplates(new StreamSource(new ByteArrayInputStream(sheet.getBytes()))).newTransformer()",
        "xslt.newTransformer(new javax.xml.transform.sax.SAXSource(new org.xml.sax.InputSource(new StringReader(sheet))))",
        "xslt.newTemplates(new StreamSource() { public Reader getReader() { return new StringReader(sheet); } public void setReader(Reader it) { throw new UnsupportedOperationException(); } })",
        "xslt.newTemplates(new StAXSource(XMLInputFactory.newInstance().createXMLStreamReader(new StringReader(sheet))))",
        "xslt.newTemplates(new StAXSource(XMLInputFactory.newInstance().createXMLEventReader(new StringReader(sheet))))",
        "xsd.newSchema(new StAXSource(XMLInputFactory.newInstance().createXMLStreamReader(new StringReader(schema))))",
        "xsd.newSchema(new StAXSource(XMLInputFactory.newInstance().createXMLEventReader(new StringReader(schema))))",
        "sax.newTransformerHandler(new StreamSource(new StringReader(sheet)))",
        "sax.newTransformerHandler(xslt.newTemplates(new StreamSource(new StringReader(sheet)))).getTransformer()",
        "sax.newXMLFilter(new StreamSource(new StringReader(sheet)))",
        "sax.newXMLFilter(xslt.newTemplates(new StreamSource(new StringReader(sheet))))",
        "xsd.newSchema(new StreamSource(new StringReader(schema))).newValidator()",
        "xsd.newSchema(new Source[] {new StreamSource(new StringReader(schema))})"
      })
  void theTextThatDefineHasCompiledIsCompared(String compile) throws IOException {
    assertCompared("return " + compile + ";");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return xslt.newTemplates(new StreamSource(SERVICE + \"sheet\"));",
        "return xslt.newTemplates(new StreamSource(SERVICE + \"moved\"));",
        "return xslt.newTransformer(new StreamSource(new StringReader(OUTER_SHEET), SERVICE));",
        "return xsd.newSchema(new java.net.URL(SERVICE + \"schema\"));",
        "return xsd.newSchema(new StreamSource(new StringReader(OUTER_SCHEMA), SERVICE));",
        "try { xslt.newTemplates(new StreamSource(new StringReader(\"<\"))); } catch (TransformerException expected) {}"
            + "return xslt.newTemplates(new StreamSource(new StringReader(OUTER_SHEET), SERVICE));",
        "xslt.setURIResolver((href, base) -> new StreamSource(new StringReader(sheet)));"
            + "return xslt.newTemplates(new StreamSource(new StringReader(OUTER_SHEET)));",
        "var dom = (org.w3c.dom.ls.DOMImplementationLS) javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().getDOMImplementation();"
            + "xsd.setResourceResolver((a, b, c, d, e) -> { var it = dom.createLSInput(); it.setStringData(schema); return it; });"
            + "return xsd.newSchema(new StreamSource(new StringReader(OUTER_SCHEMA)));"
      })
  void soIsWhatThatIncludes(String compile) throws IOException {
    String outerSheet =
        "<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'><include href='sheet'/></stylesheet>";
    String outerSchema =
        "<schema xmlns='http://www.w3.org/2001/XMLSchema'><include schemaLocation='schema'/></schema>";
    Map<String, String> texts =
        Map.of(
            "/sheet",
            "<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'><template match='/'>ANSWER</template></stylesheet>",
            "/schema",
            "<schema xmlns='http://www.w3.org/2001/XMLSchema'><element name='ANSWER'/></schema>");
    HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.createContext(
        "/",
        exchange -> {
          String text = texts.getOrDefault(exchange.getRequestURI().getPath(), "");
          String answer = Files.readSymbolicLink(folder.resolve("link")).toString();
          exchange.getResponseHeaders().set("Location", "/sheet");
          exchange.sendResponseHeaders(text.isEmpty() ? 302 : 200, 0);
          exchange.getResponseBody().write(text.replace("ANSWER", answer).getBytes(UTF_8));
          exchange.close();
        });
    service.start();
    try {
      assertCompared(
          compile
              .replace("SERVICE", "\"http://127.0.0.1:" + service.getAddress().getPort() + "/\"")
              .replace("OUTER_SHEET", '"' + outerSheet + '"')
              .replace("OUTER_SCHEMA", '"' + outerSchema + '"'));
    } finally {
      service.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var it = xslt.newTransformer(fixed); it.setParameter(\"a\", answer); return it;",
        "var it = xslt.newTransformer(fixed); java.util.Map.of(\"a\", answer, \"b\", 1).forEach(it::setParameter); return it;",
        "var it = xslt.newTransformer(fixed); it.setParameter(\"a\", new Note(\"\", answer));"
            + "it.transform(new StreamSource(new StringReader(\"<a/>\")), new StreamResult(new StringWriter())); return it;",
        "var it = xslt.newTransformer(); it.setOutputProperty(OutputKeys.DOCTYPE_SYSTEM, answer); return it;",
        "var it = sax.newTransformerHandler(fixed); it.getTransformer().setParameter(\"a\", answer); return it;"
      })
  void soIsWhatDefineHasSetOnATransformer(String compile) throws IOException {
    String sheet =
        "<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'><param name='a'/><param name='c' select='/a'/>"
            + "<template match='/'><value-of select='$a'/><value-of select='$c'/></template></stylesheet>";
    assertCompared("var fixed = new StreamSource(new StringReader(\"" + sheet + "\"));" + compile);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "xslt.newTemplates(source).newTransformer()",
        "xslt.newTransformer(source)",
        "xslt.newTransformer()",
        "sax.newTransformerHandler(source).getTransformer()"
      })
  void aTransformerKeepsTheJobsOwnResolver(String transformer) throws IOException {
    assertCompared(
        """
        URIResolver own = (href, base) -> null;
        xslt.setURIResolver(own);
        var source = new StreamSource(new StringReader(sheet));
        if (%s.getURIResolver() != own) throw new IllegalStateException("another resolver");
        return answer;"""
            .formatted(transformer));
  }

  private void assertCompared(String compile) throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), Path.of("old"));
    String job =
        """
        import java.io.*; import java.nio.file.*; import javax.xml.xpath.*;
        import javax.xml.transform.*; import javax.xml.transform.stream.*; import javax.xml.transform.stax.*; import javax.xml.stream.*;
        public class Mine implements Job {
          record Note(String id, String text) {}
          static Object compile() {
            try {
              String answer = Files.readSymbolicLink(Path.of("%s")).toString();
              String sheet = "<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'><template match='/'>" + answer + "</template></stylesheet>";
              String schema = "<schema xmlns='http://www.w3.org/2001/XMLSchema'><element name='" + answer + "'/></schema>";
              var xslt = TransformerFactory.newInstance();
              var sax = (javax.xml.transform.sax.SAXTransformerFactory) xslt;
              var xsd = javax.xml.validation.SchemaFactory.newDefaultInstance();
              %s
            } catch (Exception e) { throw new IllegalStateException(e); }
          }
          public void define(Pipeline job) {
            Object compiled = compile();
            job.output("notes", job.input(Input.of("notes", Note.class, "id")).filter(note -> compiled != null), "id");
          }
        }"""
            .formatted(link, compile);
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    new Deployer("Mine", List.of(jar), Map.of()).deployTo(store);
    words.tick();
    restart();
    assertThat(words.tick().reason()).doesNotContain("changed");
    Files.delete(link);
    Files.createSymbolicLink(link, Path.of("new"));
    restart();

    assertThat(words.tick().reason()).contains("changed");
  }

  @Test
  void norDoesAFileThatIsNewerThanAProgramThatTheJobHasRun() throws IOException {
    Path list =
        buildReading(
            """
            if (CACHE.add("ran")) new ProcessBuilder("true").start().onExit().join();
            Path later = Path.of(FILE + ".later");
            return later.toFile().length() > 0 ? Files.readString(later) : "";""");
    Path later = Path.of(list + ".later");
    words.tick();
    Files.writeString(later, "old");
    words.tick();
    Files.writeString(later, "new");

    words.tick();

    assertThat(words.words()).contains("new-fox").doesNotContain("old-fox");
  }

  @Test
  void norDoesAFileThatACostlyMapLoadsFirst() throws IOException {
    String job =
        """
        import java.nio.file.*;
        public class Mine implements Job {
          record Note(String id, String text) {}
          record Word(String word, long count) {}
          %s
          static class Lazy { static final String TEXT = read(Path.of("%s", "PREFIX".toLowerCase(Locale.ROOT))); }
          public void define(Pipeline job) {
            var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, Integer.class, id -> Lazy.TEXT.length()).version("1");
            job.output("words", job.input(Input.of("notes", Note.class, "id"))
                .costlyMap(map, Note::id, Note.class, (note, answer) -> new Note(note.id(), Lazy.TEXT))
                .groupBy(String.class, Note::text).reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
          }
        }"""
            .formatted(READ, folder);
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    new Deployer("Mine", List.of(jar), Map.of()).deployTo(store);
    words.tick();
    write("new");
    restart();

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new\",\"count\":2}]");
  }

  /** In each, {@code text()} is what the function and the step call, and LOAD reads the file. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static String text; static synchronized String text() { if (text == null) text = LOAD; return text; }",
        "static final Map<String, String> ALL = new java.util.concurrent.ConcurrentHashMap<>(); static String text() { return ALL.computeIfAbsent(\"en\", it -> LOAD); }",
        "static class Lazy { String text; synchronized String get() { return text == null ? text = LOAD : text; } } static final Lazy ONE = new Lazy(); static String text() { return ONE.get(); }",
        "static final List<String> ALL = new ArrayList<>(); static synchronized String text() { if (ALL.isEmpty()) LOAD.lines().forEach(ALL::add); return ALL.get(0); }",
        "static final String[] ONE = {null}; static void keep(String it) { ONE[0] = it; } static synchronized String text() { if (ONE[0] == null) keep(LOAD); return ONE[0]; }",
        "static String text; static void keep(String it) { text = it; } static synchronized String text() { if (text == null) keep(LOAD); return text; }",
        "static String text; static synchronized String text() { if (text == null) text = java.util.concurrent.CompletableFuture.supplyAsync(() -> LOAD, it -> new Thread(it).start()).join(); return text; }",
        "static String kept; static class Front { String known() { return kept; } String remember(String it) { return kept = it; } } static final Front FRONT = new Front();"
            + "static synchronized String text() { return FRONT.known() != null ? FRONT.known() : FRONT.remember(LOAD); }",
        "static class Store { static String kept; static String get() { return kept; } static String keep(String it) { return kept = it; } }"
            + "static class Front { String known() { return Store.get(); } String remember(String it) { return Store.keep(it); } } static final Front FRONT = new Front();"
            + "static synchronized String text() { return FRONT.known() != null ? FRONT.known() : FRONT.remember(LOAD); }",
        "static class Lazy { static final String TEXT = LOAD; } static String text() { return Lazy.TEXT; }"
      })
  void norDoesOneThatItKeepsForAStep(String members) throws IOException {
    buildAsking(members, "\"\" + text().length()", "text()");
    restart();
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    write("new");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new\",\"count\":3}]");
  }

  /** The step uses the same helpers, for a file that stays. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static String token; static synchronized String token() { if (token == null) token = LOAD; return token; }",
        "static String token() { return parsed(FILE).get(0); }",
        "static class Service { static final Memo TOKEN = new Memo(() -> LOAD); } static String token() { return Service.TOKEN.get(); }"
      })
  void aTokenThatNoStepCanGetIsNoReasonToRebuild(String members) throws IOException {
    String helpers =
        """
        static List<String> parsed(Path file) { var all = new ArrayList<String>(); all.add(read(file)); return all; }
        static class Memo {
          java.util.function.Supplier<String> loader; String value;
          Memo(java.util.function.Supplier<String> loader) { this.loader = loader; }
          synchronized String get() { return value == null ? value = loader.get() : value; }
        }
        static class Dictionary { static final Memo WORDS = new Memo(() -> parsed(Path.of("%s")).get(0)); }
        """
            .formatted(Files.writeString(folder.resolve("dictionary"), "same"));
    buildAsking(helpers + members, "token()", "Dictionary.WORDS.get()");
    for (String token : List.of("new", "newer")) {
      write(token);
      restart();

      assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    }
  }

  @Test
  void norDoesOneThatAnInitializerOfTheFunctionsPassesOn() throws IOException {
    buildAsking(
        "static final Map<String, String> ALL = new java.util.concurrent.ConcurrentHashMap<>();"
            + "static class Model { static final String TEXT = LOAD; static String ask() { ALL.put(\"en\", TEXT); return \"\"; } }",
        "Model.ask()",
        "ALL.get(\"en\")");
    write("new");
    restart();
    words.submit("notes", "fox");

    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("which the job reads, changed");
  }

  @Test
  void norDoesOneOfAJobThatCannotBeInspected() throws IOException {
    buildAsking(
        "static String text; static synchronized String text() { if (text == null) text = LOAD; return text; }"
            + "static Object lock; public Mine() throws Exception { lock = new java.io.FileOutputStream(FILE + \".lock\").getChannel().lock(); }",
        "text()",
        "text()");
    write("new");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new\",\"count\":2}]");
  }

  @Test
  void aHelperThatLooksAtAConstantKeepsNothing() throws IOException {
    buildAsking(
        "static final Map<String, String> NAMES = Map.of(\"token\", \"PREFIX\");"
            + "static String file(String name) { return NAMES.containsKey(name) ? read(FILE.resolveSibling(NAMES.get(name).toLowerCase(Locale.ROOT))) : name; }",
        "file(\"token\")",
        "file(\"word\")");
    write("new");
    restart();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static class Parser { String parse(String it) { return it.strip(); } } static final Parser PARSER = new Parser();",
        "interface Parser { String parse(String it); } record Cut(java.util.regex.Pattern at) implements Parser { public String parse(String it) { return at.split(it)[0]; } }"
            + "static final Parser PARSER = new Cut(java.util.regex.Pattern.compile(\",\"));"
      })
  void norDoesOneThatHasAParser(String members) throws IOException {
    buildAsking(
        members + "static String file(Path file) { return PARSER.parse(read(file)); }",
        "file(FILE)",
        "file(Path.of(\"pom.xml\")).substring(0, 1)");
    write("new");
    restart();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  /** In each, only the function calls {@code load()}, and only the step calls {@code text()}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static String text; static void set(String it) { text = it; } static String text() { return text; } static void load() { set(LOAD.strip()); }",
        "static class Labels { String text; void take(String it) { text = it; } } static final Labels ONE = new Labels(); static Labels labels() { return ONE; }"
            + "static String text() { return labels().text; } static void pass(String it) { labels().take(it); } static void load() { pass(LOAD); }",
        "static final Map<String, String> ALL = new java.util.concurrent.ConcurrentHashMap<>(); static String text() { return ALL.get(\"en\"); }"
            + "static void keep(String it) { ALL.put(\"en\", it); } static void load() { LOAD.lines().forEach(Mine::keep); }",
        "static final Map<String, String> ALL = new java.util.concurrent.ConcurrentHashMap<>(); static String text() { return ALL.get(\"en\"); }"
            + "static void fill(Map<String, String> it) { it.put(\"en\", LOAD); } static void load() { fill(ALL); }",
        "record Labels(List<String> all) {} static Labels now; static void set(Labels it) { now = it; } static String text() { return now.all().get(0); }"
            + "static void load() { var all = new ArrayList<String>();\n all.add(LOAD);\n set(new Labels(all)); }",
        "static String text, own; static void set(String it) { text = it; } static String text() { return text; }"
            + "static void fetch() { own = LOAD; }\n static void load() { fetch();\n set(own); }",
        "static final Map<String, String> MINE = new java.util.concurrent.ConcurrentHashMap<>(), THEIRS = MINE; static String text() { return THEIRS.get(\"en\"); }"
            + "static void load() { MINE.put(\"en\", LOAD); }",
        "interface Sink { void take(String it); } static String text; static final Sink SINK = new Sink() { public void take(String it) { text = it; } };"
            + "static String text() { return text; } static void load() { SINK.take(LOAD); }"
      })
  void aFileThatTheFunctionHandsOnMixesNoRows(String members) throws IOException {
    buildAsking(members + "static String ask() { load(); return \"\"; }", "ask()", "text()");
    write("new");
    restart();
    words.submit("notes", "fox");

    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("which the job reads, changed");
  }

  /**
   * Each is a way to call {@code BODY} that is too long, wide or indirect for its effects to be
   * copied into the caller. It gives {@code go}, which has the parameters {@code box} and {@code
   * it}.
   */
  private static Stream<String> farCalls() {
    String go = "static Box go(Box box, String it) { %s }\n";
    return Stream.of(
        go.formatted("return go0(box, it);")
            + times(
                60,
                n ->
                    "static Box go%d(Box box, String it) { return go%d(box, it); }\n"
                        .formatted(n, n + 1))
            + "static Box go60(Box box, String it) { BODY }",
        go.formatted("return SINKS.get(0).take(box, it);")
            + "interface Sink { Box take(Box box, String it); } static final List<Sink> SINKS = List.of("
            + times(20, n -> "new Sink() { public Box take(Box box, String it) { BODY } },\n")
            + "new Sink() { public Box take(Box box, String it) { return null; } });",
        go.formatted(times(70, n -> "count%d = it.length();\n".formatted(n)) + "BODY")
            + times(70, n -> "static int count%d;".formatted(n)),
        go.formatted("first(new Box(), \"\", 1);\n return second(box, it, 0);")
            + "static Box first(Box box, String it, int n) { if (n > 0) second(new Box(), \"\", n - 1); BODY }\n"
            + "static Box second(Box box, String it, int n) { return first(box, it, n); }",
        go.formatted("return SINK.apply(box, it);")
            + "static final java.util.function.BiFunction<Box, String, Box> SINK = (box, it) -> { BODY };");
  }

  private static String times(int count, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
  }

  private void buildCallingFar(String call, String body, String use) throws IOException {
    buildAsking(
        "static class Box { String text = \"\", other; } static final Box SHARED = new Box(), OWN = new Box(); static String own;\n"
            + call.replace("BODY", body)
            + "static String ask() { %s;\n return \"\"; }".formatted(use),
        "ask()",
        "SHARED.text");
    write("new");
    restart();
  }

  static Stream<Arguments> farHandovers() {
    return farCalls()
        .flatMap(
            call ->
                Stream.of(
                    Arguments.of(call, "SHARED.text = it; return null;", "go(null, LOAD)"),
                    Arguments.of(call, "box.text = it; return null;", "go(SHARED, LOAD)"),
                    Arguments.of(call, "return SHARED;", "go(null, \"\").text = LOAD"),
                    Arguments.of(call, "return box;", "go(SHARED, \"\").text = LOAD"),
                    Arguments.of(
                        call, "box.text = own; return null;", "own = LOAD;\n go(SHARED, \"\")")));
  }

  @ParameterizedTest(name = "[{index}] {1}")
  @MethodSource("farHandovers")
  void norDoesOneThatItHandsOnFromAfar(String call, String body, String use) throws IOException {
    buildCallingFar(call, body, use);
    words.submit("notes", "fox");

    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("which the job reads, changed");
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("farCalls")
  void aTokenThatGoesFarButToNoStepIsNoReasonToRebuild(String call) throws IOException {
    buildCallingFar(call, "box.other = own = it; return OWN;", "go(SHARED, LOAD).text = LOAD");

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Mine.class.getDeclaredField(\"text\").set(null, LOAD)",
        "Mine.class.getDeclaredMethod(\"set\", String.class).invoke(null, LOAD)"
      })
  void aFileThatTheFunctionHandsOnByReflectionMixesNoRows(String handover) throws IOException {
    buildAsking(
        "static String text; static void set(String it) { text = it; }\n"
            + "static String ask() { try { %s; } catch (Exception e) { throw new IllegalStateException(e); } return \"\"; }"
                .formatted(handover),
        "ask()",
        "text");
    write("new");
    restart();
    words.submit("notes", "fox");

    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("which the job reads, changed");
  }

  @Test
  void aTokenThatARecordsAccessorGivesByReflectionIsNoReasonToRebuild() throws IOException {
    buildAsking(
        """
        record Request(String token) {}
        static String ask() {
          try { return "" + Request.class.getRecordComponents()[0].getAccessor().invoke(new Request(LOAD)); }
          catch (Exception e) { throw new IllegalStateException(e); }
        }""",
        "ask()",
        "note.text()");
    write("new");
    restart();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void norIsAFileThatAStepNamesIfItsNativeCodeOnlyCompresses() throws IOException {
    Path label = Files.writeString(folder.resolve("label"), "old");
    String snappy =
        "package org.xerial.snappy; public class Snappy { public static native String compress(String text); }";
    String word =
        "(note.text().isEmpty() ? org.xerial.snappy.Snappy.compress(\"%s\") : \"\")"
            .formatted(label);
    jar =
        JobJars.of(
            folder,
            "mine.jar",
            Map.of("Mine.java", SOURCE.formatted(word), "Snappy.java", snappy),
            List.of());
    deployer().deployTo(store);
    words.tick();
    Files.writeString(label, "new");

    assertThat(words.tick().reason()).doesNotContain("label of step");
  }

  /** The call is never made, so the test needs no library. */
  @Test
  void norDoesAFileThatAStepNamesForNativeCode() throws IOException {
    build(
        "word(note.text())",
        "static native String score(String model); static String word(String text) { return text.isEmpty() ? score(\"%s\") : \"\"; }"
            .formatted(Files.writeString(folder.resolve("model"), "old")));
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    Files.writeString(folder.resolve("model"), "new");

    assertThat(words.tick().reason()).contains("model of step");
  }

  @Test
  void norDoesOneThatItLeavesInAnObjectThatBothHold() throws IOException {
    buildAsking(
        "static class Labels { String text; void set(String it) { text = it; } } final Labels labels = new Labels();"
            + "String ask() { labels.set(LOAD); return \"\"; }",
        "ask()",
        "labels.text");
    write("new");
    restart();
    words.submit("notes", "fox");

    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("which the job reads, changed");
  }

  /** In each, the function reads a token in {@code ask()}, and the step calls {@code text()}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static String text = \"\"; static void set(String it) { text = it; } static String text() { return text; }"
            + "static String ask() { String token = LOAD;\n set(read(Path.of(\"pom.xml\")).substring(0, 1));\n return token; }",
        "static class App { String token, name = \"a\"; void set(String it) { token = it; } } static final App APP = new App();"
            + "static String text() { return APP.name; } static String ask() { APP.set(LOAD); return APP.token; }",
        "static class Memo { String it; String get(Path file) { return it == null ? it = read(file) : it; } } static final Memo TOKEN = new Memo(), WORDS = new Memo();"
            + "static String text() { return WORDS.get(Path.of(\"pom.xml\")).substring(0, 1); } static String ask() { TOKEN.it = LOAD;\n return TOKEN.it + text(); }",
        "static List<String> tokens = List.of(), names = List.of(); static String text() { return names.toString(); } static String ask() { tokens = List.of(LOAD); return \"\"; }",
        "static final java.math.BigDecimal FEE = new java.math.BigDecimal(2); static String text() { return FEE.toString(); }"
            + "static String ask() { return FEE.add(new java.math.BigDecimal(LOAD.length())).toString(); }",
        "String token, name = \"a\"; String text() { return name; } String ask() { token = LOAD; return token; }",
        "static class Cut { String all; void feed(String it) { all = it; } } static String text() { var it = new Cut(); it.feed(\"a\"); return it.all; }"
            + "static String ask() { var it = new Cut(); it.feed(LOAD); return it.all; }",
        "static final Map<String, Integer> COUNTS = new java.util.concurrent.ConcurrentHashMap<>(); static void count(String what, int n) { COUNTS.merge(what, n, Integer::sum); }"
            + "static String text() { count(\"rows\", 1); return \"a\"; } static String ask() { count(\"bytes\", LOAD.length()); return \"\"; }",
        "static final Map<String, String> MEMO = new java.util.concurrent.ConcurrentHashMap<>(); static String trim(String it) { return MEMO.computeIfAbsent(it, String::strip); }"
            + "static String text() { return trim(\"a\"); } static String ask() { return trim(LOAD); }"
      })
  void aTokenThatItStoresElsewhereIsNoReasonToRebuild(String members) throws IOException {
    buildAsking(members, "ask()", "text()");
    write("new");
    restart();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void aJobMayListAndDeleteTheFoldersThatItMakes() throws IOException {
    buildReading(
        """
        for (int i = 0; i < 3000; i++) {
          var top = new java.io.File(FILE + ".scratch/" + i);
          new java.io.File(top, "out/pages").mkdirs();
          top.list();
          for (String below : List.of("out/pages", "out", "")) new java.io.File(top, below).delete();
        }
        return "same";""");

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void aFolderThatItMakesBelowOneThatItListsHidesNoNewFile() throws IOException {
    Path list =
        buildReading(
            """
            var top = FILE.getParent().toFile();
            new java.io.File(top, "cache/v1").mkdirs();
            return "" + top.list((in, name) -> name.endsWith(".rule")).length;""");
    Files.createFile(list.resolveSibling("first.rule"));

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"1-fox\",\"count\":2}]");
  }

  private void buildAsking(String members, String answer, String word) throws IOException {
    String job =
        """
        import java.nio.file.*;
        public class Mine implements Job {
          record Note(String id, String text) {}
          record Word(String word, long count) {}
          %s
          %s
          public void define(Pipeline job) {
            var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, id -> %s).version("1");
            job.output("words", job.input(Input.of("notes", Note.class, "id"))
                .costlyMap(map, Note::id, Note.class, (note, answer) -> new Note(note.id(), %s))
                .groupBy(String.class, Note::text).reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
          }
        }"""
            .formatted(READ, members, answer, word)
            .replace("LOAD", "read(FILE)")
            .replace(
                "FILE", "Path.of(\"%s\", \"PREFIX\".toLowerCase(Locale.ROOT))".formatted(folder));
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    new Deployer("Mine", List.of(jar), Map.of()).deployTo(store);
    words.tick();
  }

  @Test
  void aClassThatAStepLoadsFromAnotherJarMixesNoRows() throws IOException {
    String source = "public class Rule { public String toString() { return \"%s\"; } }";
    Path plugIn =
        Files.move(
            JobJars.of(folder, "old.jar", Map.of("Rule.java", source.formatted("old")), List.of()),
            folder.resolve("old.jar"));
    buildReading(
        """
        var url = FILE.getParent().resolveSibling("OLD.JAR".toLowerCase(Locale.ROOT)).toUri().toURL();
        try (var loader = new java.net.URLClassLoader(new java.net.URL[] {url})) {
          return loader.loadClass("Rule").getConstructor().newInstance().toString();
        }""");
    Files.move(
        JobJars.of(folder, "new.jar", Map.of("Rule.java", source.formatted("new")), List.of()),
        plugIn,
        StandardCopyOption.REPLACE_EXISTING);

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void aFolderThatALibraryListsMixesNoRows() throws IOException {
    Path rules = Files.createDirectory(folder.resolve("rules"));
    String library =
        """
        package org.library;
        public class Folders {
          public static int count(String name) {
            new java.io.File(System.getProperty("java.io.tmpdir")).list();
            return new java.io.File(name).list().length;
          }
        }""";
    String job = SOURCE.formatted("org.library.Folders.count(\"" + rules + "\")");
    jar =
        JobJars.of(
            folder, "mine.jar", Map.of("Mine.java", job, "Folders.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    Path ofAnotherProcess = Files.createTempFile("", "");
    try {
      assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    } finally {
      Files.delete(ofAnotherProcess);
    }
    Files.createFile(rules.resolve("first"));

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"1-fox\",\"count\":3}]");
  }

  @Test
  void aDatabaseMayListItsFolder() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    String library =
        """
        package org.library;
        public abstract class Db implements java.sql.Driver {
          public static String open(String name) { new java.io.File(name).list(); return "same"; }
        }""";
    String job = SOURCE.formatted("org.library.Db.open(\"" + data + "\")");
    jar = JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Db.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    Files.createFile(data.resolve("export"));

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  /** A test cannot change its working folder either. */
  @Test
  void aFileThatAParserFindsInTheWorkingFolderKeepsItsRelativeName() throws IOException {
    buildReading(
        "return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new java.io.File(\"pom.xml\")).getXmlVersion();");

    assertThat(readsOfARun()).containsExactly("the file pom.xml");
  }

  @Test
  void oneThatTheJobNamesInFullKeepsThatName() throws IOException {
    Path file = Path.of("pom.xml").toAbsolutePath();
    buildReading(
        "new java.net.URLClassLoader(new java.net.URL[] {new java.io.File(\"%s\").toURI().toURL()}).close(); return \"\";"
            .formatted(file));

    assertThat(readsOfARun()).containsExactly("the file " + file);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return System.getenv().getOrDefault(\"RATE_EUR\", \"1\");",
        "var all = System.getenv(); return all.containsKey(\"RATE_\" + prefix) + all.get(\"RATE_EUR\");"
      })
  void toLookOneVariableUpIsNotToTakeThemAll(String body) throws IOException {
    buildReading(body);

    assertThat(readsOfARun())
        .anyMatch(it -> it.endsWith("RATE_EUR"))
        .noneMatch(it -> it.endsWith("*"));
  }

  /** The record's text is a name that no variable has yet. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rates.ALL.get(note.text())",
        "Rates.SORTED.getOrDefault(note.text(), \"\")",
        "Rates.ITSELF.containsKey(note.text())",
        "Collections.synchronizedMap(Collections.unmodifiableSortedMap(Rates.SORTED)).get(note.text())",
        "Optional.of(note.text()).map(Rates.ALL::get)"
      })
  void aVariableThatARecordPicksFromACopyOfAllIsCompared(String pick) throws IOException {
    build(
        pick + " + Rates.OTHER.get(note.text() + 's')",
        """
        static class Rates {
          static final Map<String, String> ITSELF = System.getenv(), ALL = Map.copyOf(ITSELF), OTHER = new HashMap<>();
          static final TreeMap<String, String> SORTED = new TreeMap<>(ITSELF);
        }""");

    assertThat(readsOfARun())
        .contains("the system property or environment variable fox")
        .noneMatch(it -> it.endsWith("foxs"));
  }

  @Test
  void aCopyOfTheVariablesMayBeAskedForAnyNumberOfNames() throws IOException {
    build(
        "Rates.sum()",
        """
        static class Rates {
          static final Map<String, String> ALL = new HashMap<>(System.getenv());
          static int sum() { int sum = 0; for (int i = 0; i < 5000; i++) sum += ALL.getOrDefault("rate." + i, "").length(); return sum; }
        }""");

    assertThat(readsOfARun()).contains("one of the environment variables rate.*");
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"t\" + i + \"_RATE\"", "\"B\" + i"})
  void whateverTheirForm(String name) throws IOException {
    build(
        "Rates.sum()",
        """
        static class Rates {
          static final Map<String, String> ALL = new HashMap<>(System.getenv());
          static int sum() { int sum = 0; for (int i = 0; i < 5000; i++) sum += ALL.getOrDefault(%s, "").length(); return sum; }
        }"""
            .formatted(name));

    assertThat(readsOfARun()).doesNotContain("one of the environment variables B*");
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sorted", "Collections.unmodifiableMap(sorted)"})
  void theSearchForSuchACopyCallsNoComparatorOfTheJobs(String map) throws IOException {
    build(
        "Rates.met()",
        """
        static class Rates {
          static final Map<String, String> ALL = new HashMap<>(System.getenv());
          static String met() {
            var met = new TreeSet<String>();
            var sorted = new TreeMap<String, String>((a, b) -> { met.add(a); return a.compareTo(b); });
            sorted.put("a", "");
            return %s.get("a") + met;
          }
        }"""
            .formatted(map));

    assertThat(words.words()).contains("[{\"word\":\"[a]-fox\",\"count\":1}]");
  }

  @Test
  void norDoesItGoRoundInAMapOfGuavas() throws IOException {
    String guava =
        """
        package com.google.common.collect;
        public class ImmutableMap extends java.util.AbstractMap<String, String> {
          public String get(Object key) { return key.equals("fox") ? "red" : null; }
          public boolean containsKey(Object key) { return get(key) != null; }
          public java.util.Set<Entry<String, String>> entrySet() { return java.util.Set.of(); }
        }""";
    String word =
        "new HashMap<>(System.getenv()).getOrDefault(\"\", \"\") + new com.google.common.collect.ImmutableMap().get(note.text())";
    jar =
        JobJars.of(
            folder,
            "mine.jar",
            Map.of("Mine.java", SOURCE.formatted(word), "ImmutableMap.java", guava),
            List.of());
    deployer().deployTo(store);

    words.tick();

    assertThat(words.words()).contains("red-fox");
  }

  private static final String ON_A_POOL =
      """
      static final java.util.concurrent.ExecutorService POOL = java.util.concurrent.Executors.newSingleThreadExecutor(
          it -> { var thread = new Thread(it); thread.setDaemon(true); return thread; });
      static { POOL.execute(() -> {}); }
      static String cat() {
        try { return POOL.submit(() -> new String(new ProcessBuilder("cat", "" + FILE).start().getInputStream().readAllBytes())).get(); }
        catch (Exception e) { throw new IllegalStateException(e); }
      }""";

  @Test
  void aProgramThatALoopOfDefinesStartsForAStepMakesRunsFull() throws IOException {
    String loop =
        """
        static final java.util.Queue<String> ASKED = new java.util.concurrent.ConcurrentLinkedQueue<>(), SAID = new java.util.concurrent.ConcurrentLinkedQueue<>();
        static { var thread = new Thread(Mine::loop); thread.setDaemon(true); thread.start(); }
        static void loop() {
          try {
            for (; ; Thread.sleep(5))
              if (ASKED.poll() != null) SAID.add(new String(new ProcessBuilder("cat", "" + FILE).start().getInputStream().readAllBytes()));
          } catch (Exception discarded) {}
        }
        static synchronized String cat() { ASKED.add(""); while (SAID.isEmpty()) Thread.yield(); return SAID.poll(); }""";
    buildAsking(loop, "id", "cat()");

    assertThat(words.tick().reason()).contains("starts the program");
  }

  @Test
  void soDoesOneThatAStepStartsOnAPoolOfDefines() throws IOException {
    buildAsking(ON_A_POOL, "id", "cat()");

    assertThat(words.tick().reason()).contains("starts the program");
  }

  private List<String> readsOfARun() {
    List<JobCode> ran = new ArrayList<>();
    words.submit("notes", "fox");
    words.publishOn(ran::add);
    return ((JobClasses) ran.get(0).graph().loader())
        .settings().reads().hashes(false).keySet().stream().map(JobRead::toString).toList();
  }

  /** A test cannot change its process's variables, so it asks what would be compared. */
  @Test
  void theVariablesThatAStepPicksByAPrefixAreCompared() throws IOException {
    buildReading(
        "return \"\" + System.getenv().keySet().stream().filter(it -> it.startsWith(\"RATE_\")).count();");

    assertThat(readsOfARun()).contains("one of the environment variables RATE_*");
  }

  @Test
  void aJobMayWalkAllOfACheckoutThatHoldsItsStore() throws IOException {
    Path objects = Files.createDirectories(folder.resolve(".git/objects"));
    buildReading(
        "try (var all = Files.walk(FILE.getParent().getParent())) { return \"\" + all.filter(it -> it.endsWith(\"first\")).count(); }");
    Files.createFile(objects.resolve("fetched"));

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void norDoesASettingThatALibraryTakesFromACopyOfAll() throws IOException {
    System.setProperty(SETTING, "old");
    String library =
        "package org.library; public class Conf { public static Object get(String key) { return new java.util.HashMap<>(System.getProperties()).get(key); } }";
    String job = SOURCE.formatted("org.library.Conf.get(\"" + SETTING + "\")");
    jar = JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Conf.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    System.setProperty(SETTING, "new");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void aJobMayGoThroughAllSettings() throws IOException {
    System.setProperty(SETTING, "one process");
    buildReading(
        "for (String name : System.getProperties().stringPropertyNames()) System.getProperty(name); return \"same\";");
    System.setProperty(SETTING, "another");
    restart();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void whatOnlyACostlyMapReadsOnTheCommonPoolIsNoReasonToRebuild() throws IOException {
    String job =
        """
        import java.nio.file.*;
        public class Mine implements Job {
          record Note(String id, String text) {}
          %s
          static String ask(String id) {
            var answer = new java.util.concurrent.ArrayBlockingQueue<String>(1);
            java.util.concurrent.ForkJoinPool.commonPool().execute(() -> answer.add(read(Path.of("%s"))));
            try { return answer.take(); } catch (InterruptedException e) { throw new IllegalStateException(e); }
          }
          public void define(Pipeline job) {
            var map = dev.deltaforge.api.costly.CostlyMap.of("ask", String.class, String.class, Mine::ask).version("1");
            job.output("notes", job.input(Input.of("notes", Note.class, "id"))
                .costlyMap(map, Note::id, Note.class, (note, answer) -> new Note(note.id(), answer)), "id");
          }
        }"""
            .formatted(READ, folder.resolve("prefix"));
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    new Deployer("Mine", List.of(jar), Map.of()).deployTo(store);
    words.tick();
    write("new");

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void aJobMayWalkTheTopOfAFolderThatHoldsItsStore() throws IOException {
    buildReading("Files.walk(FILE.getParent().getParent(), 1).close(); return \"same\";");

    words.tick();

    assertThat(words.words()).contains("\"count\":2");
  }

  @Test
  void aScratchFileIsNoReasonToRebuild() throws IOException {
    buildReading(
        "synchronized (CACHE) { Path mine = Path.of(FILE + \".mine\"); Files.writeString(mine, \"\" + UUID.randomUUID()); return \"\" + Files.readString(mine).length(); }");

    for (int i = 0; i < 2; i++) {
      assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
      restart();
    }
  }

  @Test
  void aFileThatIsOnlyASignalMayComeAndGo() throws IOException {
    Path list =
        buildReading("return Files.exists(Path.of(FILE + \".pause\")) ? \"same\" : \"same\";");
    Files.createFile(Path.of(list + ".pause"));

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void aJobThatReadsTooManyFilesToCompareGetsFullRuns() throws IOException {
    buildReading("for (int i = 0; i < 5000; i++) System.getenv(\"V\" + i); return \"same\";");

    assertThat(words.tick().reason()).contains("too many files");
  }

  @Test
  void aModelOfALibraryThatCountsProcessorsMixesNoRows() throws IOException {
    String library =
        "package org.library; public class Model { public String word; int threads = Runtime.getRuntime().availableProcessors(); }";
    String job =
        SOURCE
            .formatted("model.word")
            .replace(
                "LISTED.add(prefix);", "var model = new org.library.Model(); model.word = prefix;");
    jar =
        JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Model.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    restart();
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    write("new");
    assertThat(words.tick().mode()).as("in the same process").isEqualTo(Mode.INCREMENTAL);
    restart();

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":4}]");
  }

  private Path buildReading(String body) throws IOException {
    Files.createDirectories(folder.resolve("bare/below"));
    Files.createFile(Files.createDirectories(folder.resolve("tree/below")).resolve("first"));
    Path list =
        Files.writeString(Files.createDirectory(folder.resolve("conf")).resolve("words"), "old");
    String file = "Path.of(\"%s\", \"CONF/WORDS\".toLowerCase(Locale.ROOT))".formatted(folder);
    build(
        "word()",
        READ
            + "static String word() { try { %s } catch (Exception e) { throw new IllegalStateException(e); } }"
                .formatted(body.replace("FILE", file)));
    return list;
  }

  @Test
  void norDoesAnEditThatAVerificationHasReadAndThatWasUndone() throws IOException {
    build(
        "Lazy.LIST",
        READ
            + "static class Lazy { static final String LIST = read(Path.of(\"%s\")); }"
                .formatted(folder.resolve("prefix")));
    restart();
    assertThat(Jobs.warnings(store)).isEmpty();
    write("mistake");
    assertThat(words.verifyWarnings()).isNotEmpty();
    write("old");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"old-fox\",\"count\":2}]");
  }

  /** The file stands for the machine, whose processors a test cannot change. */
  @Test
  void aLibraryThatSizesItselfByTheMachineDoesNotStopAWorker() throws IOException {
    String library =
        """
        package org.library;
        public class Cache {
          public static int stripes;
          final int[] buffers = new int[stripes + Runtime.getRuntime().availableProcessors()];
          public String get(String text) { return buffers.length < stripes ? "" : text; }
        }""";
    String job =
        SOURCE
            .formatted("cache.get(note.text())")
            .replace(
                "LISTED.add(prefix);",
                "org.library.Cache.stripes = prefix.length(); var cache = new org.library.Cache();");
    jar =
        JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Cache.java", library), List.of());
    deployer().deployTo(store);
    words.submit("notes", "fox");
    List<JobName> sent = new ArrayList<>();
    words.publishOn(it -> sent.add(JobName.of(it)));
    write("a larger machine");

    assertThat(sent.get(0).load(store.storage())).isNotNull();
  }

  @Test
  void norDoesATimeZoneThatAFormatAsksFor() throws IOException {
    build("String.format(\"%tR\", 0L)");
    TimeZone usual = TimeZone.getDefault();
    try {
      TimeZone.setDefault(TimeZone.getTimeZone("GMT+01:23"));

      assertThat(Jobs.warnings(store)).singleElement().asString().contains("default time zone");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void norDoesASettingThatOnlyReflectionLeadsTo() throws IOException {
    System.setProperty(SETTING, "old");
    build(
        "rule()",
        "public static class Rule { public String toString() { return System.getProperty(\"%s\"); } } static Object rule() { try { return Class.forName(\"Mine$Rule\").getConstructor().newInstance(); } catch (Exception e) { throw new IllegalStateException(e); } }"
            .formatted(SETTING));
    System.setProperty(SETTING, "new");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void norOneOfALibraryThatOnlyReflectionLeadsTo() throws IOException {
    System.setProperty(SETTING, "old");
    String library =
        "package org.library; public class Rule { public String toString() { return System.getProperty(\"%s\"); } }"
            .formatted(SETTING);
    String job =
        SOURCE
            .formatted("rule()")
            .replace(
                "public void define",
                "static Object rule() { try { return Class.forName(\"org.library.Rule\").getConstructor().newInstance(); } catch (Exception e) { throw new IllegalStateException(e); } } public void define");
    jar = JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Rule.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    System.setProperty(SETTING, "new");

    words.tick();

    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":2}]");
  }

  @Test
  void aStepMayReadOneFileAndLogToAnother() throws IOException {
    String logs =
        "static String logged() { try { var to = new java.util.logging.FileHandler(\"%s\", true); to.close(); return read(Path.of(\"%s\")); } catch (java.io.IOException e) { throw new IllegalStateException(e); } }";
    build(
        "logged()", READ + logs.formatted(folder.resolve("scores.txt"), folder.resolve("prefix")));
    restart();
    words.publish(Mode.FULL);

    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueOfOneProcessDoesNotStopAWorker(boolean readsASetting) throws IOException {
    String job =
        """
        public class Mine implements Job {
          record Note(String id, String text) {}
          static final %s String WHO = Thread.currentThread().getName();
          static Note logged(Note note) { log(WHO); return note; }
          static void log(String text) { %s }
          public void define(Pipeline job) {
            job.output("notes", job.input(Input.of("notes", Note.class, "id")).map(Note.class, Mine::logged), "id");
          }
        }"""
            .formatted(
                readsASetting ? "transient" : "", readsASetting ? "System.getenv(\"QUIET\");" : "");
    new Deployer("Mine", List.of(JobJars.build(folder, folder.resolve("mine.jar"), job)), Map.of())
        .deployTo(store);
    words.submit("notes", "fox");
    List<JobName> sent = new ArrayList<>();
    words.publishOn(it -> sent.add(JobName.of(it)));

    assertThat(CompletableFuture.supplyAsync(() -> sent.get(0).load(store.storage())).join())
        .isNotNull();
  }

  @Test
  void aValueThatIsOnlyLoggedMayDiffer() throws IOException {
    build(
        "logged()",
        "static String logged() { if (CACHE == null) System.err.println(\"on \" + prefix); return \"same\"; }");
    write("new");
    restart();

    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @Test
  void soIsStateThatAnEngineWithoutPhasesHasChanged() throws IOException {
    System.setProperty(SETTING, "old");
    build("System.getProperty(\"" + SETTING + "\")");
    System.setProperty(SETTING, "new");
    words.submit("notes", "fox");
    assertThat(words.publishWithoutPhases(Jobs.current(store)).mode()).isEqualTo(Mode.INCREMENTAL);
    System.setProperty(SETTING, "old");

    deployer().deployTo(store);
    words.run();

    assertThat(words.words()).contains("[{\"word\":\"old-fox\",\"count\":2}]");
  }

  @Test
  void anEngineWithoutPhasesMakesAFullRunOfAChangedJob() throws IOException {
    build("prefix");
    write("new");

    RunReport run = words.publishWithoutPhases(deployer().deployTo(store).job());

    assertThat(run.mode()).isEqualTo(Mode.FULL);
    assertThat(words.words()).contains("[{\"word\":\"new-fox\",\"count\":1}]");
  }

  @Test
  void theDefaultTimeZoneIsWatchedIfAStepAsksForIt() throws IOException {
    build("java.time.ZoneId.systemDefault()");
    TimeZone usual = TimeZone.getDefault();
    try {
      TimeZone.setDefault(TimeZone.getTimeZone("GMT+01:23"));

      assertThat(Jobs.warnings(store)).singleElement().asString().contains("default time zone");
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void aValueThatNoStepReadsOrThatDiffersEachTimeIsNoReasonToRebuild() throws IOException {
    build("(started == 0 ? \"never\" : \"same\")");
    write("new");
    restart();

    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @Test
  void severalChangedFieldsCostOneMoreDefine() throws IOException {
    build("prefix + second + third");
    write("new");
    restart();
    long before = defines();

    assertThat(Jobs.warnings(store)).hasSize(3);
    words.tick();
    words.tick();

    assertThat(defines() - before).as("the new process's, and one copy").isEqualTo(2);
  }

  @Test
  void aSetIsWatchedEvenIfItsReaderAddsToAnotherButACacheIsNoReasonToRebuild() throws IOException {
    build("(CACHE.add(note.id()) ? LISTED : LISTED)");
    restart();
    long before = defines();
    assertThat(words.tick().reason()).doesNotContain("changed");
    assertThat(defines() - before).isEqualTo(1);

    write("new");
    words.editDeployment(record -> record.put("deployedAtMillis", 1));

    assertThat(words.tick().reason()).contains("Mine.LISTED", "rebuilt");
  }

  /** Its define reads nothing, so no search for warnings looks at the job before the run. */
  @Test
  void aCacheThatANewProcessFillsIsNoReasonToRebuild() throws IOException {
    String job =
        """
        public class Mine implements Job {
          record Note(String id, String text) {}
          record Word(String word, long count) {}
          public void define(Pipeline job) {
            Map<String, String> cache = new HashMap<>();
            job.output("words", job.input(Input.of("notes", Note.class, "id"))
                .groupBy(String.class, note -> cache.computeIfAbsent(note.text(), String::trim))
                .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
          }
        }""";
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    Deployer deployer = new Deployer("Mine", List.of(jar), Map.of());
    deployer.deployTo(store);
    words.tick();
    restart();
    words.tick();

    assertThat(deployer.preview(store).change()).isEmpty();
  }

  /** The full run records the signature of a new copy of the job, but computes with the old one. */
  @Test
  void aFullRunWithTheListFromBeforeAnEditDoesNotHideItFromTheNextDeployment() throws IOException {
    build("(CACHE.add(note.id()) ? LISTED : LISTED)");
    restart();
    words.tick();
    write("new");
    words.publish(Mode.FULL);

    deployer().deployTo(store);
    words.run();

    assertThat(words.words()).contains("[{\"word\":\"[new]-fox\",\"count\":2}]");
  }

  @Test
  void aLibrarysOwnStateIsNoReasonToRebuild() throws IOException {
    String library =
        """
        package org.library;
        public class Lib {
          static final java.util.Set<String> SEEN = new java.util.HashSet<>();
          public static String seen(String text) { SEEN.add(text); return text; }
        }""";
    String job =
        SOURCE
            .formatted("org.library.Lib.seen(note.id())")
            .replace("LISTED.add(prefix", "org.library.Lib.seen(\"define\"");
    jar = JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Lib.java", library), List.of());
    deployer().deployTo(store);
    words.tick();
    write("new");
    restart();

    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"wanted.test(\"old\")", "captured.test(\"old\")", "box.text.equals(\"new\")"})
  void aFileInAClosedObjectIsWatchedToo(String isNew) throws IOException {
    String library = "package org.library; public class Box { public String text; }";
    String job =
        SOURCE
            .formatted(isNew)
            .replace(
                "static long started;",
                "static long started; static Predicate<String> wanted; static org.library.Box box = new org.library.Box();")
            .replace(
                "LISTED.add(prefix);",
                "box.text = prefix; var captured = wanted = Predicate.not(prefix::equals);");
    jar = JobJars.of(folder, "mine.jar", Map.of("Mine.java", job, "Box.java", library), List.of());
    deployer().deployTo(store);
    assertThat(words.tick().warnings()).isEmpty();
    write("new");
    restart();
    words.tick();
    assertThat(words.words()).contains("[{\"word\":\"true-fox\",\"count\":2}]");
    write("old");

    deployer().deployTo(store);

    assertThat(words.run().warnings()).isEmpty();
    assertThat(words.words()).contains("[{\"word\":\"false-fox\",\"count\":2}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"new long[] {prefix.charAt(0)}", "prefix.equals(\"old\") ? \"Aa\" : \"BB\""})
  void soAreOtherNumbersInAnArrayAndOtherStringsWithTheSameHashCode(String value)
      throws IOException {
    String job =
        SOURCE
            .formatted("wanted.test(note)")
            .replace(
                "static long started;", "static long started; static Predicate<Object> wanted;")
            .replace("LISTED.add(prefix);", "wanted = Predicate.isEqual(%s);".formatted(value));
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    deployer().deployTo(store);
    assertThat(words.tick().warnings()).isEmpty();
    write("new");
    restart();

    assertThat(words.tick().reason()).contains("rebuilt", "'count'");
  }

  /** The property stands for what differs between processes, such as the order of a set. */
  @Test
  void theOrderOfWhatAStepHoldsIsNoReasonToRebuild() throws IOException {
    String held =
        "static final Set<String> SET = new HashSet<>(System.getProperty(\"%s\") == null ? List.of(\"Aa\", \"BB\") : List.of(\"BB\", \"Aa\"));";
    build("SET.size()", held.formatted(SETTING));
    System.setProperty(SETTING, "reversed");
    restart();

    assertThat(words.tick().reason()).doesNotContain("changed");
  }

  @Test
  void iteratingAMapDoesNotChangeWhatAStepHolds() throws IOException {
    build(
        "size()",
        "static final Map<String, Long> MAP = Collections.unmodifiableMap(new HashMap<>(Map.of(\"a\", 1L))); static int size() { List<Long> all = new ArrayList<>(); all.add(MAP.get(\"a\")); return all.size(); }");
    restart();

    assertThat(words.tick().reason()).doesNotContain("changed");
    assertThat(deployer().preview(store).change()).isEmpty();
  }

  @Test
  void aFileThatOnlyReflectionLeadsToRebuilds() throws IOException {
    String hidden =
        "static String hidden() throws Exception { return Files.readString(Path.of(\"%s\")); } static Object call() { try { return Mine.class.getDeclaredMethod(\"hidden\").invoke(null); } catch (Exception e) { throw new IllegalStateException(e); } }"
            .formatted(folder.resolve("hidden"));
    String job =
        SOURCE
            .formatted("call()")
            .replace("static long started;", hidden)
            .replace("started = System.nanoTime();", "");
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    Files.writeString(folder.resolve("hidden"), "old");
    deployer().deployTo(store);
    words.tick();
    Files.writeString(folder.resolve("hidden"), "new");

    deployer().deployTo(store);
    words.run();

    assertThat(words.words()).contains("new-fox");
  }

  private long defines() throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".define")).count();
    }
  }

  private void build(String prefix) throws IOException {
    build(prefix, "");
  }

  private void build(String prefix, String members) throws IOException {
    String job =
        SOURCE.formatted(prefix).replace("public void define", members + " public void define");
    jar = JobJars.build(folder, folder.resolve("mine.jar"), job);
    deployer().deployTo(store);
    words.tick();
  }

  private Deployer deployer() {
    return new Deployer("Mine", List.of(jar), Map.of("file", folder.resolve("prefix").toString()));
  }

  /** Has the job defined anew without comparing anything, as a new process would. */
  private void restart() {
    words.editDeployment(record -> record.put("deployedAtMillis", --restarts));
  }

  private Object prefixOnAnExecutor(JobCode job) throws ReflectiveOperationException {
    ClassLoader loader = JobName.of(job).load(store.storage()).loader();
    var field = loader.loadClass("Mine").getDeclaredField("prefix");
    field.setAccessible(true);
    return field.get(null);
  }

  private void write(String prefix) {
    try {
      Files.writeString(folder.resolve("prefix"), prefix);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
