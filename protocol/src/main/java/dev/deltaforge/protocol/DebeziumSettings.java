package dev.deltaforge.protocol;

import static dev.deltaforge.errors.Usage.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.deltaforge.protocol.json.Json;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A connector's JSON, as Kafka Connect takes and returns it, for a Kafka source's option {@code
 * settings}. The store saves options, and the JSON has passwords, so a client sends only the
 * settings that the source checks.
 */
public final class DebeziumSettings {
  public static final String OPTION = "settings";

  /** What the option was before it had the settings themselves. */
  public static final String FORMER_WORD = "confirmed";

  private static final Pattern CHECKED =
      Pattern.compile(
          "connector\\.class|skipped\\.operations|snapshot\\.mode|errors\\.tolerance"
              + "|include\\.unknown\\.datatypes|(binary|decimal)\\.handling\\.mode|time\\.precision\\.mode"
              + "|event\\.(converting|processing)\\.failure\\.handling\\.mode"
              + "|value\\.converter(\\.replace\\.null\\.with\\.default|\\.schemas\\.enable)?"
              + "|transforms(\\..+\\.type)?");

  private DebeziumSettings() {}

  public static boolean isChecked(String name) {
    return CHECKED.matcher(name).matches();
  }

  /** Returns all settings. A failure quotes nothing, since that could be a password. */
  public static Map<String, String> in(String json) {
    JsonNode whole;
    try {
      whole = Json.WIRE.mapper().readTree(json);
    } catch (IOException notJson) {
      whole = MissingNode.getInstance();
    }
    JsonNode config = whole.has("config") ? whole.get("config") : whole;
    require(
        config.isObject(),
        "The option 'settings' needs the connector's JSON, as Kafka Connect's GET /connectors/NAME returns it.");
    Map<String, String> settings = new TreeMap<>();
    config.properties().forEach(it -> settings.put(it.getKey(), it.getValue().asText().strip()));
    return settings;
  }

  /** Returns the option's value for a connector's whole JSON. */
  public static String optionFor(String json) {
    Map<String, String> settings = in(json);
    settings.keySet().removeIf(name -> !isChecked(name));
    return Json.WIRE.tree(settings).toString();
  }
}
