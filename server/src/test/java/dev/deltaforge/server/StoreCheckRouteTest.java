package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoreCheckRouteTest extends ServerCase {
  @Test
  void anyoneLearnsWhetherTheStoreIsReachedButNotWhyNot() throws Exception {
    rig.environment = Map.of("DELTAFORGE_ADMIN_TOKEN", "test");
    Server server = rig.start();
    assertThat(Rig.raw(server, "GET /readyz").json().has("leader")).isTrue();

    rig.onStorage =
        method -> {
          throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "private-bucket is away.");
        };
    await(() -> Rig.raw(server, "GET /readyz").status() == 503);
    assertThat(Rig.raw(server, "GET /readyz").body()).doesNotContain("private-bucket");

    rig.onStorage = method -> {};
    await(() -> Rig.raw(server, "GET /readyz").status() == 200);
  }
}
