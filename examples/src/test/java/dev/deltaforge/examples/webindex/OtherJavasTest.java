package dev.deltaforge.examples.webindex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Utf8;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledOnJre;
import org.junit.jupiter.api.condition.JRE;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * On this Java, on each in {@code /usr/lib/jvm}, and on {@code DELTAFORGE_OTHER_JAVA}, extraction
 * must give what its definition gives on Java 17.
 */
@EnabledOnJre(JRE.JAVA_17)
class OtherJavasTest {
  private static final String URL = "http://a.com/x/y";

  @TempDir static Path folder;
  private static List<String> defined;

  @BeforeAll
  static void define() throws IOException {
    write(folder.resolve("defined"), ByTheBook::page);
    defined = Files.readAllLines(folder.resolve("defined"));
  }

  static List<Path> javas() throws IOException {
    Path installed = Path.of("/usr/lib/jvm");
    try (Stream<Path> homes = Files.isDirectory(installed) ? Files.list(installed) : Stream.of()) {
      return Stream.concat(
              homes.filter(home -> home.toString().matches(".*[^.\\d](2[1-9]|[3-9]\\d)-.*")),
              Stream.concat(
                      Stream.of(System.getProperty("java.home")),
                      Stream.ofNullable(System.getenv("DELTAFORGE_OTHER_JAVA")))
                  .map(Path::of))
          .map(home -> home.resolve("bin/java"))
          .filter(Files::isExecutable)
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("javas")
  void pagesReadAsOnJava17(Path java) throws Exception {
    Path pages = Files.createTempFile(folder, "pages", "");
    String classPath = System.getProperty("java.class.path");
    Process reader =
        new ProcessBuilder(java.toString(), "-cp", classPath, Reader.class.getName(), "" + pages)
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    assertThat(reader.waitFor()).as(output).isZero();

    List<String> found = Files.readAllLines(pages);
    assertThat(found.size()).isEqualTo(defined.size());
    assertThat(
            IntStream.range(0, found.size())
                .filter(i -> !found.get(i).equals(defined.get(i)))
                .limit(8)
                .mapToObj(i -> found.get(i) + " instead of " + defined.get(i)))
        .isEmpty();
  }

  static final class Reader {
    private Reader() {}

    public static void main(String[] arguments) throws IOException {
      write(Path.of(arguments[0]), (url, html) -> Page.parse(url, Utf8.of(html)));
    }
  }

  private static void write(Path file, BiFunction<String, String, Page> parse) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (int c = 0; c < 0x34000; c++) {
        String html =
            "aX Xa aΣX ΑXΣ <a href='//AX.com'>1</a><a href='//aΣX'>2</a><a href='aX:b'>3</a>";
        if (c < 0x80 || c % 64 == 0 || !isIdeograph(c)) {
          Page page = parse.apply(URL, html.replace("X", Character.toString(c)));
          write(page.terms() + " " + page.links().stream().map(Link::target).toList(), out);
        }
      }
      // The later pages have markup that our parser leaves to jsoup.
      for (String start : List.of("", "<template></template><frameset>x", "<table><b>x<svg><p>")) {
        for (char c = 0; c < 0x80; c++) {
          for (String form :
              List.of("//aXb/../", "//uX@a/", "//[::1X]/", "ftp://aXb/", "file://aXb/")) {
            String href = form.replace("X", "&#%d;".formatted((int) c));
            String links = "<a href=z>1</a><a href='http://b/../c'>2</a>";
            write(parse.apply(URL, start + "<a href='%s'>0</a>".formatted(href)), out);
            write(parse.apply(URL, "<base href='%s'>".formatted(href) + start + links), out);
            write(parse.apply("http://a" + c + "b/", start + links), out);
          }
        }
      }
      for (String odd : List.of("http://[::1%＃]/", "http://a＃b/", "ftp://[::1%？]/")) {
        String links = "<a href=z>1</a><a href='//b/c'>2</a><a href='http://b/d'>3</a>";
        write(parse.apply(URL, "<a href='%s'>0</a>".formatted(odd)), out);
        write(parse.apply(URL, "<base href='%s'>".formatted(odd) + links), out);
      }
      Fuzz fuzz = new Fuzz(5);
      for (int i = 0; i < Integer.getInteger("fuzz.cases", 10_000); i++) {
        String url = fuzz.absoluteUrl();
        String html = fuzz.html();
        if (ByTheBook.normalForm(url).isPresent()) {
          write(url + " " + html + " " + parse.apply(url, html), out);
        }
      }
    }
  }

  private static boolean isIdeograph(int c) {
    return (c > 0x3400 && c < 0x9ff0) || (c > 0xac00 && c < 0xd7a0) || c > 0x20000;
  }

  private static void write(Object result, Writer out) throws IOException {
    for (char c : result.toString().toCharArray()) {
      out.write(c >= ' ' && c < 0x7f ? String.valueOf(c) : "\\" + Integer.toHexString(c) + ";");
    }
    out.write('\n');
  }
}
