package dev.deltaforge.server;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Headless Chromium, driven by the few WebDriver calls that the console's test needs. */
final class Browser implements AutoCloseable {
  static final String ENTER = "\uE007";

  private static final String TAB = "\uE004";
  private static final String STARTED = "ChromeDriver was started successfully on port ";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private Process driver;
  private final String session;

  Browser() throws Exception {
    String sessions = "http://127.0.0.1:%s/session".formatted(startOnAFreePort());

    var wishes =
        Map.of(
            "goog:chromeOptions",
            Map.of("args", List.of("--headless", "--no-sandbox", "--window-size=1440,1200")),
            "goog:loggingPrefs",
            Map.of("browser", "SEVERE"),
            "timeouts",
            Map.of("implicit", 60_000));
    JsonNode made = post(sessions, Map.of("capabilities", Map.of("alwaysMatch", wishes)));
    session = sessions + "/" + made.get("sessionId").asText();
  }

  void open(String url) throws Exception {
    post(session + "/url", Map.of("url", url));
  }

  void click(String selector) throws Exception {
    post(element(selector) + "/click", Map.of());
  }

  void type(String selector, String text) throws Exception {
    post(element(selector) + "/value", Map.of("text", text));
  }

  /** Presses keys wherever the focus is. */
  void press(String keys) throws Exception {
    var strokes =
        keys.chars()
            .mapToObj(Character::toString)
            .flatMap(
                key -> Stream.of("keyDown", "keyUp").map(it -> Map.of("type", it, "value", key)))
            .toList();
    var keyboard = Map.of("type", "key", "id", "keyboard", "actions", strokes);
    post(session + "/actions", Map.of("actions", List.of(keyboard)));
  }

  /** Presses Tab until the focus is on an element that matches. */
  void tabTo(String selector) throws Exception {
    for (int presses = 0; texts(selector + ":focus").isEmpty(); presses++) {
      assertThat(presses).as("presses of Tab to reach " + selector).isLessThan(50);
      press(TAB);
    }
  }

  void back() throws Exception {
    post(session + "/back", Map.of());
  }

  void reload() throws Exception {
    post(session + "/refresh", Map.of());
  }

  /** Sets the width of the page, which unlike a window's can be that of a phone. */
  void resize(int width) throws Exception {
    var screen = Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false);
    post(
        session + "/goog/cdp/execute",
        Map.of("cmd", "Emulation.setDeviceMetricsOverride", "params", screen));
  }

  /** Returns the value of a JavaScript expression, once that is settled if it is a promise. */
  JsonNode evaluate(String expression) throws Exception {
    return post(
        session + "/execute/sync", Map.of("script", "return " + expression, "args", List.of()));
  }

  /** Returns the text of each visible element that matches. */
  List<String> texts(String selector) throws Exception {
    String script =
        "return [...document.querySelectorAll(arguments[0])]"
            + ".filter(e => e.checkVisibility()).map(e => ({text: e.innerText ?? ''}))";
    return post(session + "/execute/sync", Map.of("script", script, "args", List.of(selector)))
        .findValuesAsText("text");
  }

  /** Returns the errors since the last call: of scripts, of requests, and of the content policy. */
  List<String> errors() throws Exception {
    return post(session + "/se/log", Map.of("type", "browser")).findValuesAsText("message");
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try {
      http.send(
          HttpRequest.newBuilder(URI.create(session)).DELETE().build(), BodyHandlers.discarding());
    } finally {
      driver.destroy();
    }
  }

  private String element(String selector) throws Exception {
    JsonNode found = post(session + "/element", Map.of("using", "css selector", "value", selector));
    return session + "/element/" + found.elements().next().asText();
  }

  private JsonNode post(String url, Object body) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url)).POST(BodyPublishers.ofByteArray(WIRE.write(body)));
    var answer = http.send(request.build(), BodyHandlers.ofByteArray());
    JsonNode value = WIRE.read(answer.body(), JsonNode.class).get("value");
    assertThat(answer.statusCode()).as(value.path("message").asText()).isEqualTo(200);
    return value;
  }

  /** The driver picks a port that is free in one version of IP, and exits if it is not in both. */
  private String startOnAFreePort() throws IOException {
    for (int triesLeft = 5; ; triesLeft--) {
      driver = startDriver();
      var output = new StringBuilder();
      for (String line; (line = driver.inputReader().readLine()) != null; ) {
        if (line.startsWith(STARTED)) {
          return line.replaceAll("\\D", "");
        }
        output.append(line).append('\n');
      }
      if (triesLeft == 0 || output.indexOf("port not available") < 0) {
        throw new IOException("ChromeDriver did not start:\n" + output);
      }
    }
  }

  private static Process startDriver() {
    try {
      return new ProcessBuilder("chromedriver", "--port=0").redirectErrorStream(true).start();
    } catch (IOException missing) {
      String advice =
          "The console is NOT tested: install the packages chromium and chromium-driver.";
      System.err.println(advice);
      return abort(advice);
    }
  }
}
