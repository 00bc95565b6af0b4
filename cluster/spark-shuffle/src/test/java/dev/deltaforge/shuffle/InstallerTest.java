package dev.deltaforge.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.ErrorCode;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstallerTest {
  @ParameterizedTest
  @CsvSource({"4.0.5", "4.1.4", "4.30.0", "5.4.3"})
  void refusesAnotherReleaseOfSparkAndSaysWhatToDo(String version) {
    assertThatThrownBy(() -> Installer.requireFit(version))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_USAGE)
        .hasMessageContainingAll("only on Spark 4.3", version, "shufflePlugin=false");
  }

  @Test
  void keepsTheUsersOwnSettings() {
    SparkConf conf = install("spark.shuffle.io.maxRetries", "2");

    assertThat(conf.get("spark.plugins")).startsWith("first,");
    assertThat(conf.get("spark.shuffle.io.maxRetries")).isEqualTo("2");
  }

  private static SparkConf install(String name, String value) {
    SparkConf conf = new SparkConf(false).set("spark.plugins", "first").set(name, value);
    new Installer().install(conf);
    return conf;
  }
}
