package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.RecordSelection;
import dev.deltaforge.engine.quarantine.PoisonPolicy;
import dev.deltaforge.server.schedule.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuarantineTest extends ServerCase {
  @Test
  void aServerSetsABadRecordAsideByItselfAndAClientReleasesIt() throws Exception {
    rig.schedule = Schedule.parse("now");
    rig.poison = new PoisonPolicy(1);
    rig.onMap = text -> Integer.parseInt(text);
    Server server = rig.start();
    Client client = Rig.client(server);
    Rig.submit(client, "good", "1");
    Rig.submit(client, "bad", "one");

    await(() -> client.status().inputVersion() == 3);

    assertThat(words(client)).containsOnlyKeys("1");
    assertThat(client.quarantined(null, 10).at("/records/0/reason").asText())
        .contains("NumberFormatException");
    assertThat(client.quarantinedRecord("documents", List.of("bad")).get("text").asText())
        .isEqualTo("one");
    assertThat(Rig.raw(server, "GET /metrics").body().lines())
        .contains("deltaforge_quarantined_records 1.0");

    rig.onMap = text -> {};
    client.release(RecordSelection.of("documents", "bad"));
    client.quarantine(
        RecordSelection.of("documents", "good").withFingerprint("0".repeat(32)), "stale");
    await(() -> client.status().inputVersion() == 5);

    assertThat(words(client)).containsOnlyKeys("1", "one");
  }
}
