package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What an operator says about a source or a sink. The store saves it as it is, so it never holds a
 * password.
 *
 * @param name tells it from the store's other connectors of its kind
 * @param url the other system. Its beginning chooses the module that serves it
 * @param tables a sink's tables, or none for all; a source's input
 * @param fields for some of a sink's tables, the only fields to send besides the key
 * @param options settings of the module
 */
public record ConnectorSpec(
    Kind kind,
    String name,
    String url,
    List<String> tables,
    Map<String, List<String>> fields,
    Map<String, String> options)
    implements Serializable {

  /** The direction in which a connector moves rows. */
  public enum Kind {
    SOURCE,
    SINK;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public ConnectorSpec {
    tables = tables == null ? List.of() : List.copyOf(tables);
    fields =
        fields == null
            ? Map.of()
            : fields.entrySet().stream()
                .collect(
                    Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, it -> List.copyOf(it.getValue())));
    options = options == null ? Map.of() : Map.copyOf(options);
  }

  /** Describes a sink of these tables with all their fields, or of all tables if none is named. */
  public static ConnectorSpec sink(String name, String url, String... tables) {
    return new ConnectorSpec(Kind.SINK, name, url, List.of(tables), Map.of(), Map.of());
  }

  /** Describes a source. Its input may be left out if the job has only one. */
  public static ConnectorSpec source(String name, String url, String... input) {
    return new ConnectorSpec(Kind.SOURCE, name, url, List.of(input), Map.of(), Map.of());
  }

  /** Returns the variable of the servers' environment that holds its password. */
  public String passwordVariable() {
    // Setting DELTAFORGE_<KIND>_<NAME>_PASSWORD: the password of a `SOURCE` or `SINK`. It goes only
    // to the URLs in `…_PASSWORD_FOR`.
    return "DELTAFORGE_%s_%s_PASSWORD"
        .formatted(kind, name)
        .replace('-', '_')
        .toUpperCase(Locale.ROOT);
  }
}
