package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivilegedAction;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext$;
import org.apache.spark.internal.config.package$;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;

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

  @Test
  void doesNotListenOnTheDriversAddress() {
    // No machine has this address, so nothing can listen on it.
    SparkConf settings = Standalone.settings().set("spark.driver.host", "192.0.2.1");
    try (Store store = Store.create(new LocalStorage(folder), 4)) {
      assertThatNoException().isThrownBy(() -> Rehearsal.run(store, settings));
    }
  }

  @Test
  void leavesTheClustersSecretInForce() {
    SparkConf settings =
        Standalone.settings()
            .set("spark.authenticate", "true")
            .set("spark.authenticate.secret", "the cluster's");
    // A user of its own keeps the secret from the other tests in this process.
    PrivilegedAction<String> secretAfterwards =
        () -> {
          try (Store store = Store.create(new LocalStorage(folder), 4)) {
            Rehearsal.run(store, settings);
          }
          return new SecurityManager(settings, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE())
              .getSecretKey();
        };

    assertThat(UserGroupInformation.createRemoteUser("follower").doAs(secretAfterwards))
        .isEqualTo("the cluster's");
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.sorted().toList();
    }
  }
}
