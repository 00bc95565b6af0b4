package dev.deltaforge.server;

import static dev.deltaforge.protocol.ConnectorSpec.Kind.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Resume;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two servers both believe that they lead, so only the log can keep a late batch out. */
class SourceRaceTest extends ServerCase {
  @Test
  void aBatchFromAPositionThatTheSourceHasLeftIsNotAccepted() throws Exception {
    var reading = new CompletableFuture<Void>();
    var wake = new CompletableFuture<Void>();
    QueueSource.NEXT_BATCH.set(
        () -> {
          reading.complete(null);
          wake.join();
        });
    QueueSource.TEXTS.addAll(List.of("old", "new"));
    Client frozen = Rig.client(rig.start());
    frozen.addConnector(ConnectorSpec.source("queue", "list:texts"), null);
    reading.join();

    Client other = Rig.client(rig.start());
    await(() -> other.status().accepted() == 2);
    wake.complete(null);
    ConnectorStatus status = frozen.syncConnector(SOURCE, "queue", Resume.NONE);

    assertThat(status.failure()).isNull();
    assertThat(status.source().position()).isEqualTo(Map.of("offset", "2"));
    assertThat(other.run("auto").get("input_version").asLong()).isEqualTo(2);
    assertThat(words(other)).containsOnlyKeys("new");
  }
}
