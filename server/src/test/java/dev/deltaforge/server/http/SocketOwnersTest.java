package dev.deltaforge.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.server.http.SocketOwners.Ends;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SocketOwnersTest {
  private static final InetSocketAddress SERVER = new InetSocketAddress("127.0.0.1", 8080);
  private static final InetSocketAddress CLIENT = new InetSocketAddress("127.0.0.1", 50000);
  private static final Ends ENDS = new Ends(CLIENT, SERVER);
  private static final String ROW = "  0: %s %s 01 0:0 00:0 0 %d 0 %d 1";

  @Test
  void theOwnerIsThatOfTheClientsEnd() {
    String mapped = "0000000000000000FFFF00000100007F";
    for (String host : new String[] {"0100007F", mapped}) {
      Stream<String> rows =
          Stream.of(
              ROW.formatted(host + ":1F90", host + ":C350", 1, 7),
              ROW.formatted("0200007F:C350", host + ":1F90", 2, 8),
              ROW.formatted(host + ":C350", host + ":1F90", 3, 9));
      var other = new Ends(new InetSocketAddress("127.0.0.2", 50000), SERVER);
      assertThat(SocketOwners.ownersIn(rows, Set.of(ENDS, other)))
          .isEqualTo(Map.of(ENDS, 3L, other, 2L));
    }
  }

  @Test
  void nobodyIsAnAdminWhereTheSystemTellsNoOwners() {
    assertThat(AccessCheck.ofAnyLocalUser(AccessRole.READ)).isEqualTo(AccessRole.WRITE);
    assertThatThrownBy(() -> AccessCheck.ofAnyLocalUser(AccessRole.ADMIN))
        .hasMessageContaining("DELTAFORGE_ADMIN_TOKEN");
  }

  @Test
  void aClosedSocketDoesNotPassForRoots() {
    Stream<String> rows = Stream.of(ROW.formatted("0100007F:C350", "0100007F:1F90", 0, 0));
    assertThat(SocketOwners.ownersIn(rows, Set.of(ENDS))).isEmpty();
  }
}
