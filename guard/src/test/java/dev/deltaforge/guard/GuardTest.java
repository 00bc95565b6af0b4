package dev.deltaforge.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.example.job.Code;
import org.example.job.FileUse;
import org.example.job.Library;
import org.example.job.Listing;
import org.example.job.NetworkUse;
import org.example.job.SettingUse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

class GuardTest {
  private final Map<String, Path> files = new HashMap<>();
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> properties = new HashMap<>();
  private final Set<String> secrets = new HashSet<>();
  private final Set<String> absent = new HashSet<>();
  private final Set<String> allowed = new HashSet<>();
  private final List<String> used = new ArrayList<>();
  private ZoneId zone;
  private Locale locale;
  private boolean costly;
  private Path file;

  @BeforeEach
  void writeFile(@TempDir Path folder) throws IOException {
    file = Files.writeString(folder.resolve("side.txt"), "outside");
  }

  @ParameterizedTest
  @EnumSource
  void anUndeclaredFileIsRefused(FileUse use) throws Exception {
    assertThat(refusalOf(use, file)).contains(file.toString(), "org.example.job.");
    assertThat(file).hasContent("outside");
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "STREAM", "WRITE"})
  void soIsOneThatTheStoreHasJustUsed(FileUse use) {
    OwnPaths.mark(file.resolveSibling(file.getFileName()));

    assertThat(refusalOf(use, file)).contains(file.toString());
  }

  @Test
  void aRefusalNamesTheLineAndTheOption() throws Exception {
    assertThat(refusalOf(FileUse.STREAM, file))
        .containsPattern("FileUse.java:\\d+")
        .contains("--file NAME=" + file);
  }

  @Test
  void aDeclaredFolderIsReadOnly() throws Exception {
    files.put("side", file.getParent());

    assertThat(resultOf(FileUse.READ, file)).isEqualTo("outside");
    assertThat(used).containsExactly("FILE side");
    assertThat(resultOf(FileUse.LINK_IN_SCRATCH, file)).isEqualTo("outside");
    assertThat(refusalOf(FileUse.WRITE, file)).contains("pipeline.scratch()");
    assertThat(refusalOf(FileUse.READ_AND_WRITE, file)).contains("read-only");
  }

  @ParameterizedTest
  @EnumSource
  void aFolderIsListedInOrderOfName(Listing listing, @TempDir Path folder) throws Exception {
    for (String name : List.of("f", "c", "h", "a", "e", "b", "g", "d")) {
      Files.createFile(folder.resolve(name));
    }
    files.put("prompts", folder);

    assertThat(resultOf(listing, folder)).isEqualTo("abcdefgh");
  }

  @Test
  void aMissingFileAndAHiddenOneLookAlike() throws Exception {
    absent.add(file.toString());
    for (Path path : List.of(file, file.resolveSibling("missing"))) {
      assertThat(resultOf(FileUse.EXISTS, path)).isEqualTo(false);
      assertThat(resultOf(FileUse.READ, path)).isInstanceOf(NoSuchFileException.class);
      assertThat(resultOf(FileUse.STREAM, path)).isInstanceOf(FileNotFoundException.class);
    }
    assertThat(resultOf(FileUse.WRITE, file)).isInstanceOf(NoSuchFileException.class);
    assertThat(file).hasContent("outside");
  }

  @ParameterizedTest
  @EnumSource
  void librariesNeedNoDeclaration(Library library) throws Exception {
    // This fills the JDK's cache of the machine's own types.
    var unused = Files.probeContentType(Path.of("a.deb"));

    assertThat(resultOf(library, null)).isEqualTo(true);
  }

  @ParameterizedTest
  @EnumSource(names = {"VARIABLE", "VARIABLE_IN_MAP"})
  void aVariableIsRefusedUnlessDeclaredOrUnset(SettingUse read) throws Exception {
    assertThat(refusalOf(read, "PATH"))
        .containsSubsequence("--secret PATH", "--env PATH=")
        .doesNotContain(System.getenv("PATH"));
    assertThat(resultOf(read, "UNSET_FOR_THE_GUARD")).isNull();
    assertThat(used).contains("VARIABLE UNSET_FOR_THE_GUARD");
    absent.add("PATH");
    assertThat(resultOf(read, "PATH")).isNull();
    variables.put("PATH", "declared");
    assertThat(resultOf(read, "PATH")).isEqualTo("declared");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY_OF_VARIABLES", "VARIABLES_OF_A_PROGRAM"})
  void aListHasOnlyTheDeclaredVariables(SettingUse list) throws Exception {
    variables.put("RATE", "3");
    secrets.add("PATH");

    assertThat(resultOf(list, null)).isEqualTo(variables);
    assertThat(used).contains("VARIABLE *");
  }

  @Test
  void onlyACostlyMapReadsSecretsAndItReadsNothingElse() throws Exception {
    secrets.addAll(List.of("PATH", "UNSET_FOR_THE_GUARD"));
    assertThat(refusalOf(SettingUse.VARIABLE, "PATH")).contains("outside a costly map");

    costly = true;
    assertThat(resultOf(SettingUse.VARIABLE, "PATH")).isEqualTo(System.getenv("PATH"));
    assertThat(used).isEmpty();
    assertThat(refusalOf(SettingUse.VARIABLE, "UNSET_FOR_THE_GUARD")).contains("every server");
    assertThat(refusalOf(FileUse.READ, file)).contains("--file");
    secrets.clear();
    assertThat(refusalOf(SettingUse.VARIABLE, "PATH")).contains("--secret");
  }

  @ParameterizedTest
  @EnumSource(mode = Mode.MATCH_ALL, names = "PROPERTY.*")
  void aPropertyOfTheProcessIsRefusedUnlessDeclared(SettingUse read) throws Exception {
    assertThat(resultOf(read, "shop.rate")).isNull();
    System.setProperty("shop.rate", "3");
    try {
      assertThat(refusalOf(read, "shop.rate")).contains("--property shop.rate=");
      properties.put("shop.rate", "4");
      assertThat(resultOf(read, "shop.rate")).hasToString("4");
    } finally {
      System.clearProperty("shop.rate");
    }
  }

  @Test
  void aJobKeepsThePropertiesThatItSets() throws Exception {
    assertThat(resultOf(SettingUse.SET_PROPERTY, "shop.note")).isEqualTo("set");
    assertThat(resultOf(SettingUse.PROPERTY, "shop.note")).isNull();
    assertThat(System.getProperty("shop.note")).isNull();
    assertThat(resultOf(SettingUse.PROPERTY, "sun.java.command")).isNull();
    assertThat(refusalOf(SettingUse.SET_PROPERTY, "user.timezone")).contains("user.timezone");
    assertThat(refusalOf(SettingUse.PUT_PROPERTY, "http.proxyHost")).contains("http.proxyHost");
  }

  @Test
  void xmlParsersFollowTheJobsProperties() throws Exception {
    properties.put("jdk.xml.entityExpansionLimit", "2");
    assertThat(resultOf(SettingUse.XML_ENTITIES, null)).asString().contains("entity expansions");
    properties.clear();
    assertThat(resultOf(SettingUse.XML_ENTITIES, null)).isEqualTo("xxxx");
  }

  @Test
  void aJobHasItsOwnZoneAndLocaleAndCannotChangeThem() throws Exception {
    List<Object> ofTheJvm = List.of(ZoneId.systemDefault(), Locale.getDefault());
    zone = ZoneId.of("Asia/Kathmandu");
    locale = Locale.forLanguageTag("tr-TR");

    assertThat(resultOf(SettingUse.ZONE, null))
        .asString()
        .startsWith("Asia/Kathmandu Thu Jan 01 05:30");
    assertThat(resultOf(SettingUse.LOCALE, null)).isEqualTo("ı 0,5");
    assertThat(resultOf(SettingUse.SET_ZONE, "Asia/Kathmandu")).isEqualTo("done");
    assertThat(resultOf(SettingUse.SET_LOCALE, "tr-TR")).isEqualTo("done");
    assertThat(refusalOf(SettingUse.SET_ZONE, "Asia/Tokyo")).contains("--time-zone Asia/Tokyo");
    assertThat(refusalOf(SettingUse.ADD_ZONE_RULES, null)).contains("time zone rules");
    assertThat(refusalOf(SettingUse.SET_LOCALE, "fr-FR")).contains("--locale fr-FR");
    assertThat(List.<Object>of(ZoneId.systemDefault(), Locale.getDefault())).isEqualTo(ofTheJvm);
  }

  @ParameterizedTest
  @EnumSource
  void onlyACostlyMapUsesTheNetwork(NetworkUse use) throws Exception {
    AtomicInteger requests = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
      costly = true;
      assertThat(resultOf(use, uri)).isNotInstanceOf(Throwable.class);
      requests.set(0);

      // The JDK has cached the name, and kept the connection.
      costly = false;
      assertThat(refusalOf(use, uri)).contains("costly map");
      assertThat(requests).hasValue(0);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aProgramNeedsACostlyMapAndItsName() throws Exception {
    assertThat(resultOf(SettingUse.PROGRAM, "uname")).isInstanceOf(IOException.class);
    allowed.add("env");
    assertThat(refusalOf(SettingUse.PROGRAM, "env")).contains("costly map");

    costly = true;
    variables.put("RATE", "3");
    assertThat(resultOf(SettingUse.PROGRAM, "env")).isEqualTo("RATE=3\n");
    assertThat(refusalOf(SettingUse.PROGRAM, "date")).contains("--allow-native date");
  }

  @Test
  void aNativeLibraryIsAllowedByName() throws Exception {
    assertThat(refusalOf(SettingUse.NATIVE_LIBRARY, null))
        .containsSubsequence(
            "SettingUse.java", "through com.github.luben", "--allow-native zstd-jni.");
    allowed.add("zstd-jni");
    assertThat(resultOf(SettingUse.NATIVE_LIBRARY, null)).isEqualTo(99);
  }

  @ParameterizedTest
  @CsvSource({
    "/a/liblz4-java-1234567.so, lz4-java",
    "/a/snappy-1.1.10-0b5e-4c1f-libsnappyjava.so, snappyjava",
    "/a/libonnxruntime4j_jni.so, onnxruntime4j_jni",
    "/a/jna8123456.tmp, jna",
    "liberty, liberty"
  })
  void aLibrarysNameHasNoVersionOrRandomPart(String path, String name) {
    assertThat(NativeRules.nameOf(path)).isEqualTo(name);
  }

  private <E extends Enum<E> & Code> Object resultOf(E code, Object argument) throws Exception {
    TestLoader loader = newLoader();
    Object result = loader.call(code, argument);
    loader.guard().check();
    return result;
  }

  private <E extends Enum<E> & Code> String refusalOf(E code, Object argument) {
    return assertThatThrownBy(() -> resultOf(code, argument))
        .isInstanceOf(RefusedException.class)
        .actual()
        .getMessage();
  }

  private TestLoader newLoader() {
    return new TestLoader(
        new Policy(files, variables, properties, secrets, absent, allowed, zone, locale, costly),
        new Guard.Listener() {
          @Override
          public void used(Declared kind, String name) {
            used.add(kind + " " + name);
          }
        });
  }
}
