package dev.deltaforge.server.http;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.protocol.Headers;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.eclipse.jetty.util.UrlEncoded;

/** Reads a request's path and query, and refuses a bad value by name. */
public final class RequestParameters {
  /** Each takes some fifty bytes of the heap however short it is, and a new name two hundred. */
  private static final int MOST_VALUES = 100_000;

  private static final int MOST_NAMES = 100;

  private final Context request;
  private final Map<String, List<String>> query = new HashMap<>();
  private int values;

  /** Javalin would drop a badly encoded value, and a read that lost its key reads other rows. */
  public RequestParameters(Context request) {
    this(request, request.queryString());
  }

  /** Has a query, which may be null, and no path. */
  RequestParameters(String queryText) {
    this(null, queryText);
  }

  private RequestParameters(Context request, String queryText) {
    this.request = request;
    String text = Objects.requireNonNullElse(queryText, "");
    try {
      UrlEncoded.decodeUtf8To(text, 0, text.length(), this::add, false, false, false);
    } catch (IllegalArgumentException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "The query is not percent-encoded UTF-8.", e);
    }
  }

  private void add(String name, String value) {
    query.computeIfAbsent(name, first -> new ArrayList<>()).add(value);
    if (++values > MOST_VALUES || query.size() > MOST_NAMES) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The query has over %d parameters, or over %d different ones."
              .formatted(MOST_VALUES, MOST_NAMES));
    }
  }

  /** Returns every value of a parameter of the query, in order. */
  public List<String> all(String name) {
    return query.getOrDefault(name, List.of());
  }

  /** Returns a parameter of the query. An empty one counts as absent. */
  public Optional<String> text(String name) {
    return all(name).stream().findFirst().filter(value -> !value.isEmpty());
  }

  public OptionalLong number(String name) {
    return text(name).stream().mapToLong(value -> parse(name, value, 0, Long.MAX_VALUE)).findAny();
  }

  /** Returns the newest version, deployment or revision that the sender has seen, if it says. */
  public OptionalLong upTo() {
    String value = request.header(Headers.UP_TO);
    return value == null
        ? OptionalLong.empty()
        : OptionalLong.of(parse(Headers.UP_TO, value, 0, Long.MAX_VALUE - 1));
  }

  /** As {@link #upTo}, for a request whose late copy would act on a later one of {@code what}. */
  public long requiredUpTo(String what, LongSupplier newest) {
    return upTo()
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.OUTDATED,
                    "Name the newest %s that you mean, so that a late copy of this request cannot act on a later one. Nothing was changed. Send the header '%s: %d'."
                        .formatted(what, Headers.UP_TO, newest.getAsLong())));
  }

  public long requiredNumber(String name) {
    return parse(name, text(name).orElse(""), 0, Long.MAX_VALUE);
  }

  /** Returns a number from 1 to {@code most}. */
  public int count(String name, int usual, int most) {
    return text(name).map(value -> (int) parse(name, value, 1, most)).orElse(usual);
  }

  /** Returns the id with which the path ends. The router would drop a slash after it. */
  public String pathId() {
    if (request.path().endsWith("/")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The path ends in a slash. If the id has one, write it as %2F. Nothing was accepted.");
    }
    return request.pathParam("id");
  }

  public long pathNumber(String name, long most) {
    return parse(name, request.pathParam(name), 0, most);
  }

  /** A flag that is there without a value, or with two, is not taken for a false one. */
  public boolean flag(String name) {
    String value = all(name).isEmpty() ? "false" : String.join(",", new TreeSet<>(all(name)));
    if (!value.equals("true") && !value.equals("false")) {
      throw refuse(name, value, "true or false");
    }
    return value.equals("true");
  }

  /** Returns one of the choices: by default the first. */
  @SafeVarargs
  public final <E extends Enum<E>> E choice(String name, E... choices) {
    List<String> names = Arrays.stream(choices).map(RequestParameters::nameOf).toList();
    String value = text(name).orElse(names.get(0));
    if (!names.contains(value)) {
      throw refuse(name, value, "one of " + String.join(", ", names));
    }
    return choices[names.indexOf(value)];
  }

  void refuseAllBut(List<String> known) {
    for (String name : query.keySet()) {
      if (!name.isEmpty() && !known.contains(name)) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "This request has no parameter '%s'. %s".formatted(name, Names.hint(name, known)));
      }
    }
  }

  private static String nameOf(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  private static long parse(String name, String value, long least, long most) {
    long number;
    try {
      number = Long.parseLong(value);
    } catch (NumberFormatException e) {
      number = -1;
    }
    if (number < least || number > most) {
      String limit = most == Long.MAX_VALUE ? "" : " to " + most;
      throw refuse(name, value, "a whole number from " + least + limit);
    }
    return number;
  }

  private static DeltaForgeException refuse(String name, String value, String expected) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE, "'%s' must be %s, but is '%s'.".formatted(name, expected, value));
  }
}
