package dev.deltaforge.server;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MixedReleasesTest {
  @Test
  void aProcessIsAnsweredOnlyIfItsReleaseFits(@TempDir Path folder) {
    try (Rig rig = new Rig(folder);
        Store store = Store.open(new LocalStorage(folder))) {
      String url = rig.start().url();
      Function<String, byte[]> callAs =
          release ->
              new Peers(store, new Tokens(Map.of()), release)
                  .call(url, Roster.TOPIC, WIRE.write(Map.of()))
                  .join();

      assertThat(callAs.apply("1" + Release.OWN)).isNotEmpty();
      assertThatThrownBy(() -> callAs.apply("9.0.0 (protocol 0, state1)"))
          .hasMessageContainingAll("127.0.0.1 runs DeltaForge 9.0.0", Release.OWN);
    }
  }
}
