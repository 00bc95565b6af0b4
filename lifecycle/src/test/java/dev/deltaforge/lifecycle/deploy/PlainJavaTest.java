package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.Dependencies;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Apart from what the guard fixes or hides, a job gets what {@code java -cp} would give it. */
class PlainJavaTest {
  private static final String SOURCE =
      """
      import java.io.*;
      import java.net.*;
      import java.nio.file.*;
      import java.util.jar.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, long count) {}
        static URL index() { return Mine.class.getResource("/lists/index.txt"); }
        static String text(URL url) throws IOException {
          try (var in = url.openStream()) { return new String(in.readAllBytes()); }
        }
        static long lists(JarFile jar) { return jar.stream().filter(it -> it.getName().endsWith(".txt")).count(); }
        static long lists(URL url) throws IOException { return lists(((JarURLConnection) url.openConnection()).getJarFile()); }
        static Object read() throws Exception { return %s; }
        static String value() { try { return "" + read(); } catch (Exception e) { throw new IllegalStateException(e); } }
        public void define(Pipeline job) {
          Function<Note, String> word = note -> value();
          %s;
          job.output("words", job.input(Input.of("notes", Note.class, "id")).groupBy(String.class, word::apply)
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
        }
      }""";

  private static final String OFFSET = "TimeZone.getDefault().getRawOffset() / 60_000";

  private final Map<String, String> entries =
      new HashMap<>(
          Map.of(
              "lists/index.txt", "stop.txt",
              "lists/stop.txt", "the",
              "odd/a b#%41.md", "odd",
              "feed.xsd", "<schema xmlns='http://www.w3.org/2001/XMLSchema'/>"));
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> properties = new HashMap<>();
  private Optional<ZoneId> zone = Optional.empty();
  private String version = "1.0";
  private String inDefine = "";
  @TempDir Path folder;
  private WordStore words;

  @BeforeEach
  void open() {
    words = new WordStore(Store.create(new LocalStorage(folder.resolve("store")), 1));
  }

  @AfterEach
  void close() {
    words.close();
  }

  @ParameterizedTest
  @CsvFileSource(resources = "plain-java.txt", delimiter = '|', quoteCharacter = '`')
  void aStepGetsWhatPlainJavaGives(String value, String code) throws IOException {
    assertPublishes(value, code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | lists(index())",
        "true | lists(new URL(index().toString()))",
        "true | lists(new JarFile(System.getProperty(\"java.class.path\")))",
        "false | text(index()).length() / 4"
      })
  void onlyAModuleThatOpensAJarDependsOnAllOfIt(boolean depends, String code) throws IOException {
    // The deployment's own load fills the JDK's cache of open jars.
    inDefine = "value()";
    assertPublishes("2", code);

    entries.put("lists/more.txt", "a");

    assertThat(changeBy(deploy(code)).isPresent()).isEqualTo(depends);
  }

  @ParameterizedTest
  @CsvSource({
    "true, lib.Lib.class.getPackage().getImplementationVersion()",
    "false, lib.Lib.class == null ? 0.0 : 1.0"
  })
  void onlyAModuleThatAsksForAVersionDependsOnIt(boolean depends, String code) throws IOException {
    entries.put("Lib.java", "package lib; public class Lib {}");
    assertPublishes("1.0", code);

    version = "1.1";

    assertThat(changeBy(deploy(code)).isPresent()).isEqualTo(depends);
  }

  @Test
  void aMalformedManifestIsNoFaultOfTheMachine() throws IOException {
    entries.put("Lib.java", "package lib; public class Lib {}");
    version = "1.0\nno header";
    assertPublishes("null", "lib.Lib.class.getPackage().getImplementationVersion()");
  }

  @Test
  void aJarThatACleanerTookIsWrittenAgain() throws Exception {
    entries.put("unlike-any-other-jar", folder.toString());
    assertPublishes("2", "lists(new JarFile(System.getProperty(\"java.class.path\")))");
    Class<?> job = Jobs.current(words.store).graph().loader().loadClass("Mine");
    Files.delete(Path.of(job.getProtectionDomain().getCodeSource().getLocation().toURI()));

    words.tick("hen");

    assertThat(words.words()).contains("[{\"word\":\"2\",\"count\":2}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Files.createTempFile(\"model\", \".bin\")",
        "Files.createTempDirectory(null)",
        "File.createTempFile(\"model\", null)"
      })
  void aTemporaryFileOfDefineLeavesTheJobTheSame(String code) throws IOException {
    inDefine = "File model = new File(value()); word = note -> \"\" + model.exists()";
    assertPublishes("true", code);

    ((JobClasses) Jobs.current(words.store).graph().loader()).taint();

    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @ParameterizedTest
  @CsvSource({"UTC+3, 180", "UT-02:30, -150", "GMT+3, 180", "+03:00, 180", "UT, 0"})
  void anOffsetIsAZoneHoweverItIsSpelt(ZoneId given, String minutes) throws IOException {
    zone = Optional.of(given);
    assertPublishes(minutes, OFFSET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Asia/Kathmandu", ":Asia/Kathmandu"})
  void theVariableTzSetsTheZone(String name) throws IOException {
    variables.put("TZ", name);
    assertPublishes("345", OFFSET);
  }

  @Test
  void propertiesSetTheZoneAndTheLocale() throws IOException {
    variables.put("TZ", "Asia/Tokyo");
    properties.putAll(Map.of("user.timezone", "IST", "user.language", "tr", "user.country", "CY"));
    assertPublishes("330 tr_CY", OFFSET + " + \" \" + Locale.getDefault()");
  }

  @Test
  void aTzThatNamesNoRegionNeedsTheOption() throws IOException {
    variables.put("TZ", "UTC+3");
    assertThatThrownBy(() -> deploy(OFFSET)).hasMessageContaining("--time-zone");

    zone = Optional.of(ZoneId.of("-03:00"));
    assertPublishes("-180", OFFSET);
  }

  @Test
  void newZoneRulesRebuildAJobThatUsesThem() throws IOException {
    String id = "Test/" + UUID.randomUUID();
    assertPublishes(
        "false", "java.time.ZoneId.getAvailableZoneIds().contains(\"%s\")".formatted(id));
    addZone(id);
    assertThatThrownBy(words::verifyHead).hasMessageContaining("time zones changed");

    words.submit("notes", "dog");
    assertThat(words.publish(Mode.INCREMENTAL).reason()).contains("time zones changed");
    assertThat(words.words()).contains("[{\"word\":\"true\",\"count\":2}]");
    words.submit("notes", "cat");
    assertThat(words.publish(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void newZoneRulesSpareAJobThatUsesNone() throws IOException {
    assertPublishes("1970-01-01T00:00:00Z", "java.time.Instant.EPOCH");
    addZone("Test/" + UUID.randomUUID());

    words.submit("notes", "dog");
    assertThat(words.publish(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
  }

  @Test
  void aWorkerWithOtherZoneRulesIsRefused() throws IOException {
    assertPublishes("Asia/Almaty", "java.time.ZoneId.of(\"Asia/Almaty\")");
    JobCode job = words.deployments.publisher().orElseThrow();
    Dependencies.Report ofWorker = Dependencies.Report.of(job.graph());
    addZone("Test/" + UUID.randomUUID());

    assertThatThrownBy(() -> new Dependencies(job, words.store.state(0)).add(ofWorker))
        .hasMessageContaining("same release of Java");
  }

  private static void addZone(String id) {
    ZoneRulesProvider.registerProvider(
        new ZoneRulesProvider() {
          @Override
          protected Set<String> provideZoneIds() {
            return Set.of(id);
          }

          @Override
          protected ZoneRules provideRules(String zone, boolean forCaching) {
            return ZoneRules.of(ZoneOffset.UTC);
          }

          @Override
          protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
            return new TreeMap<>(Map.of("1", provideRules(zone, false)));
          }
        });
  }

  private Optional<String> changeBy(JobCode job) {
    return new Dependencies(job, words.store.state(words.store.head().number())).changeOf("Mine");
  }

  private void assertPublishes(String value, String code) throws IOException {
    deploy(code);
    words.submit("notes", "fox");
    words.run();
    assertThat(words.words()).contains("[{\"word\":\"%s\",\"count\":1}]".formatted(value));
  }

  private JobCode deploy(String code) throws IOException {
    entries.put("Mine.java", SOURCE.formatted(code, inDefine));
    Path jar = JobJars.of(folder, "mine.jar", entries, List.of());
    try (var zip = FileSystems.newFileSystem(jar)) {
      Files.writeString(
          zip.getPath("META-INF/MANIFEST.MF"), "Implementation-Version: " + version + "\n");
    }
    var declared = new Declarations(variables, properties, Set.of(), Set.of(), Set.of());
    var spec = new JobSpec(List.of(jar), Map.of(), Map.of(), declared, zone, Optional.empty());
    return Deployer.following(words.store, "Mine", spec).deployTo(words.store);
  }
}
