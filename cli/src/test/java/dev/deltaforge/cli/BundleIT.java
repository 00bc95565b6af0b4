package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job runs on what the store holds for it, wherever its process is. */
class BundleIT {
  @TempDir Path folder;
  private Path store;
  private Path jar;
  private Path word;
  private int notes;

  @BeforeEach
  void choosePlaces() throws IOException {
    store = folder.resolve("store");
    jar = folder.resolve("job.jar");
    word = Files.writeString(folder.resolve("word.txt"), "old");
  }

  @Test
  void onlyDeployChangesAFile() throws Exception {
    initWithWord();
    Files.writeString(word, "new");
    assertThat(publish()).containsExactly("old", "old");

    job("deploy", "--file=word=" + word).succeeded();

    assertThat(publish()).containsExactly("new", "new", "new");
    assertThat(newest().path("change").asText()).isEqualTo("the file word changed");
  }

  @Test
  void aFolderIsAlsoAParameterAndKeepsTheStateOnAnotherMachine() throws Exception {
    Path model =
        Files.createDirectories(folder.resolve("model/deep/empty")).getParent().getParent();
    Files.createSymbolicLink(model.resolve("deep/a b.txt"), word);
    compile(
        "String place = pipeline.parameters().string(\"m\");",
        "Path.of(place).getFileName() + read(Path.of(place, \"deep/a b.txt\"))"
            + " + Files.isDirectory(Path.of(place, \"deep/empty\"))"
            + " + new java.io.File(place).lastModified()");
    job("init", "--file=m=" + model).succeeded();
    Files.delete(word);
    publish();

    assertThat(publishElsewhere("")).containsOnly("modeloldtrue946684800000");
    assertThat(jobsOfVersions()).hasSize(1);
  }

  @Test
  void eachLoadHasAnEmptyScratchFolderAndIsTheSameJob() throws Exception {
    compile("Path file = write(pipeline.scratch().resolve(\"a\"), \"made\");", "read(file)");
    job("init").succeeded();
    publish();

    assertThat(publishElsewhere("")).containsOnly("made");
    assertThat(jobsOfVersions()).hasSize(1);
  }

  @Test
  void aMachineFetchesAFileOnceUnlessItsCopyIsDamaged() throws Exception {
    initWithWord();
    publishElsewhere("");
    Path stored = storedWords().get(0);
    Path away = Files.move(stored, folder.resolve("away"));
    assertThat(publishElsewhere("")).containsOnly("old");

    Files.move(away, stored);
    Path copy = filesUnder(folder.resolve("elsewhere"), "word.txt").get(0);
    Files.delete(copy);
    Files.writeString(copy, "bad");

    assertThat(publishElsewhere("")).containsOnly("old");
  }

  @Test
  void aLoadedJobWhoseCopyIsDeletedFetchesItAgain() throws Exception {
    Files.writeString(word, folder.toString());
    compile("Path file = pipeline.file(\"word\");", "Files.exists(file) ? \"\" + file : \"gone\"");
    job("init", "--file=word=" + word).succeeded();
    String copy = publish().get(0);

    Files.delete(Path.of(copy));

    assertThat(publish()).containsExactly(copy, copy);
  }

  @Test
  void aDamagedFileStopsRunsAndBackupsUntilItIsDeployedAgain() throws Exception {
    initWithWord();
    Path stored = storedWords().get(0);
    byte[] bytes = Files.readAllBytes(stored);
    bytes[bytes.length - 1]++;
    Files.write(stored, bytes);

    elsewhere("", "run", store, "--mode=full").failed(1, stored.getFileName() + " is damaged");
    Cli.run("backup", store, folder.resolve("backup")).failed(1, "is damaged");

    job("deploy", "--file=word=" + word).succeeded();
    assertThat(publishElsewhere("")).containsOnly("old");
  }

  @Test
  void aBackupCarriesTheFiles() throws Exception {
    initWithWord();
    Files.delete(word);
    Cli.run("backup", store, folder.resolve("backup")).succeeded();
    store = folder.resolve("backup");

    assertThat(publishElsewhere("")).containsExactly("old", "old");
  }

  @Test
  void aFileIsStoredOnceAndGoesWithTheLastVersionOfItsJob() throws Exception {
    initWithWord();
    job("deploy", "--file=word=" + word, "--env=OTHER=1").succeeded();
    assertThat(storedWords()).hasSize(1);
    job("deploy", "--file=word=" + Files.writeString(word, "superseded")).succeeded();
    job("deploy", "--file=word=" + Files.writeString(word, "new")).succeeded();
    Path ofNextDeployment = Files.createFile(store.resolve("jobs/" + "0".repeat(32) + "-0-5_a-x"));
    Path ofLostRace = Files.createFile(store.resolve("jobs/" + "0".repeat(32) + "-0-4_a-x"));

    publish();
    assertThat(storedWords()).hasSize(2);
    elsewhere("", "verify", store, "--version=1").succeeded();

    Cli.run("clean", store, "--keep=1").succeeded();
    assertThat(storedWords()).hasSize(1);
    assertThat(ofNextDeployment).exists();
    assertThat(ofLostRace).doesNotExist();
    assertThat(publishElsewhere("")).containsOnly("new");
  }

  @Test
  void aFileMayBeLargerThanTheHeap() throws Exception {
    try (RandomAccessFile file = new RandomAccessFile(word.toFile(), "rw")) {
      file.setLength(150 << 20);
    }
    compile("Path file = pipeline.file(\"word\");", "\"\" + (file.toFile().length() >> 20)");
    String small = "_JAVA_OPTIONS=-Xmx100m";
    elsewhere(small + " DELTAFORGE_FILES_DIR=" + folder, arguments("init", "--file=word=" + word))
        .succeeded();

    assertThat(publishElsewhere(small)).containsExactly("150");
  }

  @Test
  void settingsZoneAndLocaleAreTheBundlesInEveryProcess() throws Exception {
    compile(
        "",
        "System.getenv(\"RATE\") + System.getProperty(\"a.b\") + \" %.1f %tH\".formatted(1.5, 0L)");
    String[] settings = {"--env=RATE=3", "--property=a.b=x=y"};
    job("init", settings[0], settings[1], "--time-zone=Asia/Tokyo", "--locale=de_DE").succeeded();
    publish();
    String other = "RATE=4 TZ=America/Lima JAVA_TOOL_OPTIONS='-Da.b=z -Duser.language=en'";
    elsewhere(other, arguments("deploy", settings)).succeeded();

    assertThat(publishElsewhere(other)).containsOnly("3x=y 1,5 09");
    assertThat(jobsOfVersions()).hasSize(1);
    assertThat(Cli.run("deployments", store).out()).contains("RATE", "a.b", "Asia/Tokyo", "de-DE");

    job("deploy", settings[0], settings[1], "--time-zone=UTC").succeeded();
    assertThat(publish()).containsOnly("3x=y 1,5 00");
    job("deploy", "--env=RATE=5", settings[1]).succeeded();
    assertThat(publish()).containsOnly("5x=y 1,5 00");
  }

  @Test
  void aSecretReachesOnlyACostlyMapAndIsNeverStored() throws Exception {
    compileCostly(
        "if (text.equals(\"1\")) throw new IOException(\"bad key \" + System.getenv(\"KEY\") + java.net.URLEncoder.encode(System.getenv(\"KEY\"), \"UTF-8\")); return \"\" + System.getenv(\"KEY\").length();");
    String key = "KEY=hunter2+";
    elsewhere(key, arguments("init", "--secret=KEY")).succeeded();
    submit();
    Cli.run("run", store).failed(1, "without the secret KEY");
    elsewhere(key, "run", store).succeeded();
    assertThat(labels()).containsExactly("8");

    submit();
    elsewhere(key, "run", store).failed(1, "bad key $KEY$KEY");
    for (Path file : filesUnder(store, "")) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("hunter2");
    }
    compile("", "System.getenv(\"KEY\")");
    job("deploy", "--secret=KEY").succeeded();
    assertThat(elsewhere(key, "run", store).err()).contains("may not read", "KEY");
  }

  @Test
  void aCostlyMapIsRefusedAnUndeclaredFileEvenIfItGoesOnWithout() throws Exception {
    compileCostly(
        "try { return read(Path.of(\""
            + word
            + "\")); } catch (RuntimeException e) { return \"usual\"; }");
    job("init").succeeded();
    submit();

    Cli.run("run", store, "--on-poison=quarantine")
        .failed(1, "A costly map may not read", "--file");

    assertThat(Cli.json("status", store).path("version").asInt()).isZero();
    assertThat(Cli.json("status", store).path("accepted").asInt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"field", "variable", "file"})
  void anEditedPromptNeverMixesAnswers(String place) throws Exception {
    String function =
        switch (place) {
          case "field" ->
              "class Held { static final String PROMPT = System.getenv(\"PROMPT\"); } return Held.PROMPT;";
          case "variable" -> "return System.getenv(\"PROMPT\");";
          default -> "return read(Path.of(file));";
        };
    compileCostly(function);
    elsewhere("PROMPT=old", arguments("init", "--param=file=" + word)).succeeded();
    submit();
    elsewhere("PROMPT=old", "run", store).failed(1, "A costly map may not read the undeclared");
    job("deploy", "--file=file=" + word, "--env=PROMPT=old").succeeded();
    publish();

    Files.writeString(word, "new");

    assertThat(publishElsewhere("PROMPT=new")).containsExactly("old", "old", "old");
    job("deploy", "--file=file=" + word, "--env=PROMPT=new").failed(2, "--keep-answers 'ask'");
  }

  @Test
  void theFirstRunAfterAnUpgradeFixesTheZone() throws Exception {
    store = ReleasedStore.unpack(5, "notes", folder).path();
    elsewhere("TZ=Asia/Tokyo", "run", store).succeeded();
    elsewhere("TZ=America/Lima", "run", store).succeeded();

    assertThat(newest().at("/bundle/time_zone").asText()).isEqualTo("Asia/Tokyo");
  }

  @Test
  void mistakesAreNamedAndDeployNothing() throws Exception {
    initWithWord();
    String file = "--file=word=" + word;
    Path loop = Files.createDirectory(folder.resolve("loop"));
    Files.createSymbolicLink(loop.resolve("again"), loop);

    job("deploy").failed(2, "--file word=PATH");
    Cli.run("deploy", store, "--jar", jar).failed(2, "files that were not given: word");
    job("deploy", "--file=word=nowhere").failed(2, "There is no file or folder at");
    job("deploy", "--file=word=").failed(2, "needs a path");
    job("deploy", "--file=word=" + loop).failed(2, "Cannot read " + loop);
    job("deploy", file, "--file=extra=" + word).failed(2, "never reads the file 'extra'");
    job("deploy", file, "--param=word=x").failed(2, "both as a parameter and as a file");
    job("deploy", file, "--env=KEY=x", "--secret=KEY").failed(2, "both --env and --secret");
    job("deploy", file, "--time-zone=Mars").failed(2, "'Mars' is no time zone");
    Cli.Result withValue = job("deploy", file, "--secret=KEY=hunter2");
    withValue.failed(2, "only the name");
    assertThat(withValue.err()).doesNotContain("hunter2");
    assertThat(newest().path("number").asInt()).isOne();
    assertThat(newest().at("/bundle/files/0/name").asText()).isEqualTo("word");
  }

  private void initWithWord() throws IOException {
    compile("Path file = pipeline.file(\"word\");", "read(file)");
    job("init", "--file=word=" + word).succeeded();
    assertThat(publish()).containsExactly("old");
  }

  private void compile(String define, String label) throws IOException {
    Jars.labels(jar, define, ".map(Note.class, note -> new Note(note.id(), " + label + "))");
  }

  private void compileCostly(String body) throws IOException {
    Jars.labels(
        jar,
        "String file = pipeline.parameters().string(\"file\", \"\");"
            + " var ask =  CostlyMap.of(\"ask\", String.class, String.class, text -> {"
            + body
            + "});",
        ".costlyMap(ask.version(\"1\").attempts(1), Note::text, Note.class,"
            + " (note, label) -> new Note(note.id(), label))");
  }

  private Cli.Result job(String command, String... options) {
    return Cli.run(arguments(command, options));
  }

  private Object[] arguments(String command, String... options) {
    return Stream.concat(
            Stream.of(command, store, "--pipeline=com.example.Labels", "--jar", jar),
            Stream.of(options))
        .toArray();
  }

  /** Adds a note, and returns all labels. */
  private List<String> publish() throws IOException {
    submit();
    Cli.run("run", store, "--mode=incremental").succeeded();
    return labels();
  }

  private List<String> publishElsewhere(String variables) throws Exception {
    submit();
    elsewhere(variables, "run", store, "--mode=incremental").succeeded();
    return labels();
  }

  /** Runs a command in a process that shares no copies of files with this one. */
  private Cli.Result elsewhere(String variables, Object... arguments) throws Exception {
    String shell = "export DELTAFORGE_FILES_DIR=" + folder.resolve("elsewhere") + " " + variables;
    return Cli.finish(Cli.startAfter(shell, arguments));
  }

  private void submit() throws IOException {
    String line = "{\"id\": \"%1$s\", \"text\": \"%1$s\"}\n".formatted(notes++);
    Cli.run("submit", store, Files.writeString(folder.resolve("a.jsonl"), line)).succeeded();
  }

  private List<String> labels() {
    return Stream.iterate(0, id -> id + 1)
        .limit(notes)
        .map(id -> Cli.json("get", store, "labels", id).findValue("text").asText())
        .toList();
  }

  private JsonNode newest() {
    return Cli.json("deployments", store).at("/deployments/0");
  }

  private List<String> jobsOfVersions() {
    return Cli.json("history", store).findValuesAsText("job").stream().distinct().toList();
  }

  private List<Path> storedWords() throws IOException {
    return filesUnder(store.resolve("jobs"), "-word");
  }

  private static List<Path> filesUnder(Path root, String ending) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(it -> it.toString().endsWith(ending))
          .toList();
    }
  }
}
