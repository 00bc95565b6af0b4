package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.SourceFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing that is stored or sent may depend on the locale. */
class LocaleTest {
  /** A format without a space is a name or part of a protocol, and not a message for a person. */
  private static final String NUMBER_IN_A_NAME = "\"[^\\s\"]*%[-+,.\\d]*[dfeg][^\\s\"]*\"";

  private static final Pattern BY_THE_LOCALE =
      Pattern.compile(
          String.join(
              "|",
              NUMBER_IN_A_NAME + "\\s*(\\.formatted\\(|;)",
              "String\\.format\\(\\s*" + NUMBER_IN_A_NAME,
              "(\\.|::)to(Lower|Upper)Case(\\(\\)|(?!\\())",
              "\\.getBytes\\(\\)",
              "\\b(Number|Decimal|SimpleDate)Format\\b"));

  @TempDir Path folder;

  @Test
  void noSourceUsesTheDefaultLocaleForANameOrAConversion() throws IOException {
    for (Path root : SourceFolders.all()) {
      for (Path source : sourcesUnder(root)) {
        assertThat(
                BY_THE_LOCALE.matcher(Files.readString(source)).results().map(use -> use.group()))
            .as("Use %%s, Locale.ROOT or a charset in %s", source)
            .isEmpty();
      }
    }
  }

  @Test
  void aRepeatFromALocaleWithOtherDigitsIsADuplicate() throws Exception {
    Notebook book = new Notebook(folder);
    Path batch = book.batch("a", "red fox");
    Cli.json("submit", book.store, batch, "--id", "a");

    String arabic = "export JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG'";
    Cli.Result repeat =
        Cli.finish(Cli.startAfter(arabic, "submit", book.store, batch, "--id", "a", "--json"));

    assertThat(repeat.succeeded().json().get("duplicate").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"C, caf\\303\\251", "C.UTF-8, caf\\351"})
  void anArgumentThatCannotBeDecodedIsRefused(String locale, String key) throws Exception {
    getUnder(locale, key).failed(2, "is not text in this locale's encoding");
  }

  @Test
  void aKeyMayHoldTheReplacementCharacter() throws Exception {
    assertThat(getUnder("C.UTF-8", "caf\\357\\277\\275").lines()).hasSize(1);
  }

  /** The shell makes the key's bytes, so that this test's own locale does not matter. */
  private Cli.Result getUnder(String locale, String octalKey) throws Exception {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "café caf\uFFFD"));
    String shell = "export LC_ALL=%s; set -- \"$@\" \"$(printf '%s')\"".formatted(locale, octalKey);
    return Cli.finish(Cli.startAfter(shell, "get", book.store, "words"));
  }

  private static List<Path> sourcesUnder(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.toString().endsWith(".java")).toList();
    }
  }
}
