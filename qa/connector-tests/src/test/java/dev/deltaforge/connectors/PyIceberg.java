package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A process that reads tables with pyiceberg, which shares no code with the sink. */
final class PyIceberg implements AutoCloseable {
  private static final Path PYTHON = Path.of("/opt/deltaforge-tools/iceberg/bin/python");

  private final Process process;
  private final BufferedReader answers;

  PyIceberg(Map<String, String> environment) throws IOException {
    assumeTrue(Files.exists(PYTHON), "pyiceberg is not installed. See .ci/install-tools.");
    var builder = new ProcessBuilder(PYTHON.toString(), "src/test/python/read_iceberg.py");
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().putAll(environment);
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    answers = process.inputReader(UTF_8);
  }

  /** Takes a table's folder or metadata file, and a branch or tag. */
  List<JsonNode> rows(Object location, String ref) throws IOException {
    process.outputWriter(UTF_8).append(location + "\t" + ref + "\n").flush();
    JsonNode answer = TargetServer.parse(answers.readLine());
    assertThat(answer.isArray()).as(answer.asText()).isTrue();
    return answer.valueStream().toList();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
