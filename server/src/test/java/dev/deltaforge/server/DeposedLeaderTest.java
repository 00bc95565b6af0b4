package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class DeposedLeaderTest extends ServerCase {
  @Test
  void oneThatHasNotHeardOfTheNextTermStartsNoApplication() throws IOException {
    try (Store store = Store.open(new LocalStorage(rig.folder))) {
      store.storage().prepare("servers/" + store.identity());
      store.storage().putIfAbsent("servers/" + store.identity() + "/term-1", new byte[0]);
      // It goes on leading, and only a look at the store shows the later term.
      Election unaware = new SingleServerElection();
      Election ofStore = new StoreElection(store);
      var election =
          (Election)
              Proxy.newProxyInstance(
                  Election.class.getClassLoader(),
                  new Class<?>[] {Election.class},
                  (self, method, arguments) ->
                      method.invoke(
                          method.getName().equals("hasTermAfter") ? ofStore : unaware, arguments));

      assertThat(Rig.raw(rig.start(election), "GET /v1/explanation").status()).isNotEqualTo(200);
    }
  }
}
