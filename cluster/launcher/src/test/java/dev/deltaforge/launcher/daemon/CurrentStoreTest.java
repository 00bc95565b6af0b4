package dev.deltaforge.launcher.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The claims of a restore, on a stand-in for a NameNode that has only folders. */
class CurrentStoreTest {
  private final Map<String, Long> folders = new ConcurrentHashMap<>();
  private final AtomicLong lastNumber = new AtomicLong();
  private final List<String> compared = new ArrayList<>();
  private HttpServer nameNode;
  private CurrentStore current;

  @BeforeEach
  void serveAStoreAndRestoreIt() throws Exception {
    nameNode = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    nameNode.createContext("/", this::answer);
    nameNode.start();
    int offset = new Daemon(Role.NAMENODE, 1, "", 0).port("http");
    current =
        new CurrentStore(
            new Daemon(Role.NAMENODE, 1, "127.0.0.1", nameNode.getAddress().getPort() - offset));
    make("/store/logs");
    current.claim("/store", compared::add);
    make("/restored/logs");
  }

  @AfterEach
  void stop() {
    nameNode.stop(0);
  }

  @Test
  void theOldStoreIsComparedOnceUnderItsNewName() throws Exception {
    rename("/store", "/given-up");

    current.claim("/restored", compared::add);
    current.claim("/restored", compared::add);

    assertThat(compared).containsExactly("/given-up");
  }

  @Test
  void noServerStartsOnAStoreThatFollowsOneOutsideTheCluster() throws Exception {
    make("/restored/follows");
    assertThatThrownBy(() -> current.claim("/restored", compared::add))
        .hasMessageContaining("--take-over");

    folders.remove("/restored/follows");
    current.claim("/restored", compared::add);
  }

  @Test
  void soItIsIfTheRestoredOneHasTakenItsName() throws Exception {
    rename("/store", "/given-up");
    rename("/restored", "/store");

    current.claim("/store", compared::add);

    assertThat(compared).containsExactly("/given-up");
  }

  @Test
  void aStoreThatHasNotPassedIsComparedAgainAfterItsRename() throws Exception {
    CurrentStore.Check refusal =
        old -> {
          throw new IOException(old);
        };
    assertThatThrownBy(() -> current.claim("/restored", refusal)).hasMessage("/store");

    rename("/restored", "/renamed");
    current.claim("/renamed", compared::add);
    rename("/renamed", "/once-more");
    current.claim("/once-more", compared::add);

    assertThat(compared).containsExactly("/store");
  }

  @Test
  void aSecondRestoreIsComparedWithTheStoreThatWasServed() throws Exception {
    CurrentStore.Check refusal =
        old -> {
          throw new IOException(old);
        };
    assertThatThrownBy(() -> current.claim("/restored", refusal)).hasMessage("/store");
    make("/second/logs");

    current.claim("/second", compared::add);

    assertThat(compared).containsExactly("/store");
  }

  private void make(String path) {
    if (!path.isEmpty()) {
      make(path.substring(0, path.lastIndexOf('/')));
      folders.putIfAbsent(path, lastNumber.incrementAndGet());
    }
  }

  private List<String> tree(String root) {
    return folders.keySet().stream().filter(it -> (it + "/").startsWith(root + "/")).toList();
  }

  private void rename(String from, String to) {
    tree(from).forEach(it -> folders.put(to + it.substring(from.length()), folders.remove(it)));
  }

  private void answer(HttpExchange request) throws IOException {
    String path = request.getRequestURI().getPath().replaceAll("^/webhdfs/v1|/$", "");
    String operation = request.getRequestURI().getQuery().replaceAll("op=(\\w+).*", "$1");
    Object answer = Map.of();
    switch (operation) {
      case "MKDIRS" -> make(path);
      case "DELETE" -> tree(path).forEach(folders::remove);
      case "LISTSTATUS" ->
          answer =
              tree(path).stream()
                  .filter(it -> it.lastIndexOf('/') == path.length())
                  .map(it -> it.substring(path.length() + 1))
                  .map(name -> Map.of("pathSuffix", name, "type", "DIRECTORY"))
                  .toList();
      default -> answer = Map.of("FileStatus", Map.of("fileId", folders.getOrDefault(path, 0L)));
    }
    byte[] body = new ObjectMapper().writeValueAsBytes(answer);
    boolean isMissing = operation.equals("GETFILESTATUS") && !folders.containsKey(path);
    try (request) {
      request.sendResponseHeaders(isMissing ? 404 : 200, body.length);
      request.getResponseBody().write(body);
    }
  }
}
