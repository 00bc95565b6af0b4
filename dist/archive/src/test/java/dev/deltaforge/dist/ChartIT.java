package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.dist.Product.Outcome;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Helm makes of the chart without a cluster. {@link KubernetesIT} installs it. */
class ChartIT {
  @TempDir Path folder;

  @Test
  void itPassesHelmsLinter() throws Exception {
    assertThat(helm("lint", "--strict").text()).contains("0 chart(s) failed");
  }

  @Test
  void valuesReachThePodsAsTheyWereWritten() throws Exception {
    String values =
        """
        env={"LARGE":1000000,"DELTAFORGE_JAVA_OPTS":"-Xss2m"},spark.conf={"spark.large":2000000}""";

    assertThat(helm("template", "--set-json=" + values).text())
        .contains("{name: \"LARGE\", value: \"1000000\"}", "spark.large 2000000")
        .contains("pod.name=$(POD_NAME) -Xss2m", "--spark=k8s://https://kubernetes.default.svc")
        .as("Only servers get the tokens")
        .containsOnlyOnce("\"tokens\"");
  }

  @Test
  void withoutSparkItAsksForNoRights() throws Exception {
    assertThat(helm("template", "--set=spark.enabled=false").text())
        .contains("kind: Deployment")
        .doesNotContain("kind: Role", "--spark", "configMap");
  }

  @ParameterizedTest
  @CsvSource({
    "store=/data/store, store",
    "tokensSecret=, tokensSecret",
    "servers.replica=3, replica",
    "spark.executorMemory=2Gi, executorMemory"
  })
  void aWrongValueIsNamed(String setting, String name) throws Exception {
    Outcome refused = helm("template", "--set=" + setting);

    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.err()).contains(name);
  }

  private Outcome helm(String verb, String option) throws Exception {
    Product.assumeInstalled("helm");
    String required = "--set=store=s3://bucket/index,image=deltaforge:test,tokensSecret=tokens";
    ProcessBuilder helm = new ProcessBuilder("helm", verb, "../chart", required, option);
    helm.environment().clear();
    return Product.outcomeOf(helm, folder);
  }
}
