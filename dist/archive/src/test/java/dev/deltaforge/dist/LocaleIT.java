package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocaleIT {
  /** A file holds the script, so that its bytes do not depend on this test's own locale. */
  private static final String SCRIPT =
      """
      set -e
      cd "$1"
      echo '{"id": "1", "text": "café"}' > día.jsonl
      export LC_ALL=C.UTF-8
      ./link init tiendá --pipeline wordcount
      ./link submit tiendá día.jsonl --id día
      ./link run tiendá
      for LC_ALL in C not_INSTALLED.UTF-8; do
        ./link get tiendá words café
        ./link submit tiendá día.jsonl --id día --json
      done > answers
      rm -r tiendá día.jsonl
      """;

  @TempDir Path folder;

  @Test
  void keysIdsAndPathsMeanTheSameWithoutAUtf8Locale() throws Exception {
    new Product(folder);

    Product.system("sh", Files.writeString(folder.resolve("script"), SCRIPT), folder);

    assertThat(Files.readString(folder.resolve("answers")))
        .isEqualTo(
            """
            {"word":"café","count":1}
            {"input_version":1,"duplicate":true}
            """
                .repeat(2));
  }

  /** The C library translates its messages by this variable before any other. */
  @Test
  void theSystemsMessagesAreNotTranslated() throws Exception {
    Product product = new Product(folder);
    Path java = Files.createDirectories(folder.resolve("jdk/bin")).resolve("java");
    Path seen = folder.resolve("language");
    String real = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Files.writeString(
        java, "#!/bin/sh\necho $LANGUAGE > %s\nexec %s \"$@\"\n".formatted(seen, real));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    product.environment.put("JAVA_HOME", folder.resolve("jdk").toString());
    product.environment.put("LANGUAGE", "de");

    product.run("init", folder.resolve("store"), "--pipeline", "wordcount").json();

    assertThat(seen).hasContent("C");
  }
}
