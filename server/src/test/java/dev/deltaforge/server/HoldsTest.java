package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.schedule.Schedule;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HoldsTest extends ServerCase {
  @Test
  void aServerPublishesByItselfAfterACorrectionOrAnApproval() throws Exception {
    rig.schedule = Schedule.NOW;
    rig.moreSteps = pipeline -> pipeline.expect("words").shrinksAtMost(0.5);
    Server server = rig.start();
    Client client = Rig.client(server);
    Rig.submit(client, "1", "a b c d");
    client.awaitAfter(0);

    Rig.submit(client, "1", "a");
    await(() -> client.status().lastFailure() != null);
    assertThat(Rig.raw(server, "POST /v1/runs").status()).isEqualTo(409);
    assertThat(Rig.raw(server, "GET /metrics").body())
        .contains("deltaforge_holds 1.0", "deltaforge_table_rows{table=\"words\"} 4.0");
    Rig.submit(client, "1", "a b c");
    assertThat(client.awaitAfter(1).holds()).isEmpty();

    Rig.submit(client, "1", "z");
    await(() -> !client.status().holds().isEmpty());
    assertRefused(ErrorCode.NOT_FOUND, () -> client.approve("other"));
    client.approve(client.status().holds().get(0).id());
    client.awaitAfter(2);
    client.clean(1, Optional.empty());

    assertThat(words(client)).containsOnlyKeys("z");
    assertThat(Rig.raw(server, "GET /metrics").body())
        .contains(
            "deltaforge_holds 0.0",
            "deltaforge_table_rows{table=\"words\"} 1.0",
            "deltaforge_last_batch_age_seconds{input=\"documents\"}");
  }

  @Test
  void aLeaderPublishesWhatWasHeldBeforeItsTermOnceThatIsApproved() throws Exception {
    rig.schedule = Schedule.parse("1h");
    rig.moreSteps = pipeline -> pipeline.expect("words").shrinksAtMost(0.5);
    Server first = rig.start();
    Client before = Rig.client(first);
    Rig.submit(before, "1", "a b c d");
    before.run("auto");
    Rig.submit(before, "1", "a");
    assertRefused(ErrorCode.CHECK_FAILED, () -> before.run("auto"));
    first.close();

    Client client = Rig.client(rig.start());
    client.approve(client.status().holds().get(0).id());

    await(() -> client.status().version() == 2);
  }

  @Test
  void onlyAnAdminSeesHeldRowsAndApprovesThem() throws Exception {
    String admin = "a".repeat(32);
    String writer = "w".repeat(32);
    rig.environment = Map.of("DELTAFORGE_ADMIN_TOKEN", admin, "DELTAFORGE_WRITE_TOKEN", writer);
    rig.moreSteps = pipeline -> pipeline.expect("words").isEmpty();
    List<URI> urls = List.of(URI.create(rig.start().url()));
    Client asAdmin = new Client(urls, admin, Duration.ZERO);
    Client asWriter = new Client(urls, writer, Duration.ZERO);
    Rig.submit(asWriter, "1", "confidential");

    assertRefused(ErrorCode.CHECK_FAILED, () -> asWriter.run("auto"))
        .hasMessageNotContaining("confidential");
    assertThat(asWriter.status().toString())
        .contains("must be empty")
        .doesNotContain("confidential");
    assertThat(asAdmin.status().holds().toString()).contains("confidential");
    String hold = asWriter.status().holds().get(0).id();
    assertThatThrownBy(() -> asWriter.approve(hold)).hasMessageContaining("ADMIN_TOKEN");
  }
}
