package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateExportTest {
  @Test
  void aRequestThatArrivesLateDoesNotReplaceAnExportOfALaterVersion(@TempDir Path folder)
      throws IOException {
    Path root = Files.createDirectory(folder.resolve("exports"));
    String out = root.resolve("out").toString();
    try (Rig rig = new Rig(folder.resolve("store"))) {
      rig.exportRoot = Optional.of(root.toString());
      Client client = Rig.client(rig.start());
      for (String text : List.of("one", "two")) {
        Rig.submit(client, text, text);
        client.run(Mode.AUTO, Progress.IGNORED);
      }
      client.export(2, List.of(), Format.JSONL, out);

      assertThatThrownBy(() -> client.export(1, List.of(), Format.JSONL, out))
          .hasMessageContaining("later version 2");

      assertThat(Path.of(out, "words").toFile().list()).allMatch(file -> file.startsWith("v2-"));
    }
  }
}
