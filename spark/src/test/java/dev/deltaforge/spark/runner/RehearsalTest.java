package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkContext$;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
  @TempDir Path folder;

  @Test
  void leavesTheStoreAsItWasAndNoSparkRunning() throws IOException {
    try (Store store = Store.create(new LocalStorage(folder), 4)) {
      List<Path> before = files();

      Rehearsal.run(store, Standalone.settings("faults.fail=1"));

      assertThat(files()).isEqualTo(before);
      assertThat(SparkContext$.MODULE$.getActive().isEmpty()).isTrue();
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.sorted().toList();
    }
  }
}
