package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsIT {
  @TempDir Path folder;

  /** From Java 24 on, only this option lets a run see what an object of the JDK's holds. */
  @Test
  void theCommandOpensTheJdksObjectsToComparison() throws Exception {
    Product product = new Product(folder);
    Path java = Files.createDirectories(folder.resolve("jdk/bin")).resolve("java");
    Path seen = folder.resolve("options");
    String real = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Files.writeString(java, "#!/bin/sh\necho \"$@\" > %s\nexec %s \"$@\"\n".formatted(seen, real));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    product.environment.put("JAVA_HOME", folder.resolve("jdk").toString());

    product.run("init", folder.resolve("store"), "--pipeline", "wordcount").json();

    assertThat(seen).content().contains("--add-opens=java.base/java.lang.invoke=ALL-UNNAMED");
  }
}
