package dev.deltaforge.server;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PythonClientCasesIT extends ClientCases {
  private Process python;

  @AfterEach
  void stopPython() {
    if (python != null) {
      python.destroyForcibly();
    }
  }

  @Test
  void aNamedFollowerKeepsTheVersionOfItsFirstStep() throws IOException {
    publishOne();
    eval("next(steps := client.follow('words', consumer='mirror')).position");
    for (String word : List.of("a", "b", "c")) {
      Rig.submit(direct, word, word);
      run();
    }
    direct.clean(1, Optional.of(Duration.ZERO));

    assertThat(eval("list(next(steps).changes['words'])")).hasSize(3);
  }

  @Test
  void noneIsNotTheWordNullInARequiredKey() {
    Rig.submit(direct, "a", "null");
    run();

    assertThat(eval("client.get('words', 'null').rows")).hasSize(1);
    assertThat(eval("client.get('words', None).rows")).isEmpty();
  }

  @Test
  void aFloatNeedNotBeFiniteButNeverBecomesAText() {
    for (String word : List.of("Infinity", "-Infinity", "NaN")) {
      String submit = "client.submit([{'id': 1, args[0]: float(args[1])}], input='items')";
      eval(submit, "score", word);
      run();
      assertThat(eval("client.get('all', 1).rows[0]['score']").asText()).isEqualTo(word);
      assertRefused(ErrorCode.BAD_INPUT, () -> eval(submit, "tag", word));
    }
  }

  @Test
  void aTablesLogCanBeIgnored() throws IOException {
    file("t/_delta_log/0.json", "{}");
    String part = file("t/part.jsonl", "{\"id\": 1}\n").toString();
    eval("client.submit(args[0], input='items', ignore_table_log=True)", part);
    eval("client.submit_all({'items': args[0]}, ignore_table_log=True)", part);

    assertThat(direct.status().accepted()).isEqualTo(2);
  }

  @Override
  void connect(String urls) {
    eval("(client := Client(args[0], retry_seconds=0))", urls);
  }

  @Override
  long submit(Path items, String id) {
    return eval("client.submit(args[0], input='items', id=args[1])", items.toString(), id)
        .get("input_version")
        .asLong();
  }

  @Override
  long submitBoth(Path items, Path documents, String id) {
    String submit = "client.submit_all({'items': args[0], 'documents': args[1]}, id=args[2])";
    return eval(submit, items.toString(), documents.toString(), id).get("input_version").asLong();
  }

  @Override
  long run() {
    return eval("client.run()").path("version").asLong();
  }

  @Override
  List<Long> idsTagged(String tag) {
    return idsIn(eval("client.get('tagged', args[0], at_least=0).rows", tag));
  }

  @Override
  List<Long> firstStep() {
    return idsIn(eval("list(next(steps := client.follow('all')).changes['all'])"));
  }

  private static List<Long> idsIn(JsonNode rows) {
    return rows.findValues("id").stream().map(JsonNode::asLong).toList();
  }

  private JsonNode eval(String expression, String... arguments) {
    if (python == null) {
      python = startPython();
    }
    try {
      python.getOutputStream().write(WIRE.write(List.of(expression, Arrays.asList(arguments))));
      python.getOutputStream().write('\n');
      python.getOutputStream().flush();
      JsonNode answer = WIRE.mapper().readTree(python.inputReader(UTF_8).readLine());
      if (answer.has("code")) {
        throw new DeltaForgeException(
            ErrorCode.valueOf(answer.get("code").asText()), answer.get("detail").asText());
      }
      assertThat(answer.path("crash").asText()).isEmpty();
      return answer.get("value");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Process startPython() {
    var builder = new ProcessBuilder("python3", "-B", "../python/tests/evaluator.py");
    builder.environment().put("PYTHONPATH", "../python/src");
    try {
      return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      return abort("This needs python3.");
    }
  }
}
