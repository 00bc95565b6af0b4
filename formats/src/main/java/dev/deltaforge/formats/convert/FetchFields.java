package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Utf8Validator;
import dev.deltaforge.api.input.FetchShape;
import dev.deltaforge.formats.convert.WarcCapture.Head;
import dev.deltaforge.formats.json.NamedValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What an input takes of each fetch in a web archive: its page alone, or what its record declares
 * of the {@linkplain FetchShape whole fetch}.
 */
public final class FetchFields {
  private static final Shape.Struct NOTHING = new Shape.Struct(List.of());
  public static final FetchFields PAGES = new FetchFields(false, NOTHING, NOTHING);

  private final boolean isWhole;
  private final boolean needsBody;
  private final boolean keepsBody;
  private final List<Shape.Field> liveHeaders;
  private final List<Shape.Field> headers;

  private FetchFields(boolean isWhole, Shape.Struct live, Shape.Struct kept) {
    this.isWhole = isWhole;
    needsBody = live.names().contains(FetchShape.BODY);
    keepsBody = kept.names().contains(FetchShape.BODY);
    liveHeaders = FetchShape.headersOf(live);
    headers = FetchShape.headersOf(kept);
  }

  /**
   * Throws if the input asks for whole fetches, and has a field that could not take every one.
   *
   * @param declared the input's record in the live job, which decides what becomes a delete
   * @param live the fields of the job that is live as the batch is accepted, which decide what has
   *     failed and what a revisit must repeat
   * @param kept the fields that are stored, which are also those of a job that waits
   */
  public static FetchFields of(
      Shape.Struct declared, Shape.Struct live, Shape.Struct kept, Consumer<String> warnings)
      throws IOException {
    if (!FetchShape.isDeclaredBy(declared)) {
      if (declared.names().contains(FetchShape.STATUS)) {
        warnings.accept(
            "gave only its pages, with no status. To get each fetch, declare the input by Input.fetches");
      }
      return PAGES;
    }
    Optional<String> problem =
        FetchShape.problemWith(declared).or(() -> FetchShape.problemWith(kept));
    if (problem.isPresent()) {
      throw new IOException("the input takes whole fetches, and its record " + problem.get());
    }
    return new FetchFields(true, live, kept);
  }

  /** Returns whether an answer that is no page gives a record, and not a delete. */
  boolean isWhole() {
    return isWhole;
  }

  /** Returns whether an answer has failed if its body cannot be read. */
  boolean needsBody() {
    return needsBody;
  }

  /** Returns whether the body of every answer is stored, if only for a job that waits. */
  boolean keepsBody() {
    return keepsBody;
  }

  /** Returns the record of a definite answer. The reader of lines drops undeclared fields. */
  List<NamedValue> recordOf(NamedValue key, WarcCapture answer) {
    Head head = answer.head();
    List<NamedValue> fields = new ArrayList<>();
    fields.add(key);
    fields.add(NamedValue.ofJson(FetchShape.STATUS, Integer.toString(head.status())));
    fields.add(
        NamedValue.ofText(
            FetchShape.MEDIA_TYPE, WarcCapture.mediaType(head.headers()).getBytes(UTF_8)));
    fields.add(NamedValue.ofJson(FetchShape.HEADERS, headersOf(head).toString()));
    if (answer.html() != null) {
      fields.add(NamedValue.ofText(FetchShape.HTML, answer.html()));
    }
    if (keepsBody && answer.body() != null) {
      fields.add(NamedValue.ofText(FetchShape.BODY, Base64.getEncoder().encode(answer.body())));
    }
    return fields;
  }

  /**
   * Returns what an answer's header says of its record, to be compared with a revisit's. A 304 says
   * only what headers it has, and a revisit without a header says nothing.
   */
  String statementOf(Head head) {
    return head.status() == 304 || head.status() == 0
        ? headerTextOf(head)
        : head.status() + " " + WarcCapture.mediaType(head.headers()) + headerTextOf(head);
  }

  /** Returns the declared headers that the answer has, or an empty string if it has none. */
  String headerTextOf(Head head) {
    StringBuilder text = new StringBuilder();
    liveHeaders.stream()
        .map(Shape.Field::name)
        .sorted()
        .forEach(name -> valuesOf(head, name).forEach(it -> text.append("\n" + name + ":" + it)));
    return text.toString();
  }

  private ObjectNode headersOf(Head head) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (Shape.Field header : headers) {
      List<String> values = valuesOf(head, header.name());
      if (FetchShape.isList(header.shape())) {
        values.forEach(object.putArray(header.name())::add);
      } else if (!values.isEmpty()) {
        // Some proxies repeat the Location, which is no list.
        boolean isSingle = header.name().equalsIgnoreCase("Location");
        object.put(header.name(), isSingle ? values.get(0) : String.join(", ", values));
      }
    }
    return object;
  }

  static List<String> valuesOf(Head head, String name) {
    return head.headers().all(name).stream().map(FetchFields::decoded).toList();
  }

  /** The library reads a header as Latin-1, but browsers take a Location for UTF-8 if it is. */
  private static String decoded(String value) {
    byte[] bytes = value.getBytes(ISO_8859_1);
    return value.chars().allMatch(c -> c <= 0xFF) && Utf8Validator.isValid(bytes)
        ? new String(bytes, UTF_8)
        : value;
  }
}
