package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.formats.convert.WarcCapture.Kind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.netpreserve.jwarc.HttpParser;
import org.netpreserve.jwarc.MessageHeaders;

/**
 * What a request of a web archive asked for. A page's scripts may ask its own URL for data, and the
 * answer to that says nothing of the page.
 */
record WarcRequest(String method, Wish wish, Asker asker) {
  static final WarcRequest NONE = new WarcRequest("", Wish.PAGE, Asker.CRAWLER);
  static final WarcRequest FOR_A_PAGE = new WarcRequest("GET", Wish.PAGE, Asker.CRAWLER);

  /** Web servers refuse longer ones. */
  static final int LONGEST_HEADER = 64 << 10;

  private static final int LONGEST_METHOD = 16;
  private static final Pattern METHOD = Pattern.compile("[A-Z]+(?= )");
  private static final Pattern UNWANTED = Pattern.compile(";\\s*q=0(\\.0*)?\\s*(;|$)");

  /** The destinations of the Fetch Standard in which a browser shows a page. */
  private static final Set<String> DOCUMENTS =
      Set.of("document", "frame", "iframe", "fencedframe", "embed", "object");

  enum Wish {
    PAGE,
    /** JSON, or else anything. Scripts ask so, but also crawlers that use their libraries. */
    RATHER_JSON,
    /** A browser says that a script has asked. */
    SCRIPTED,
    NO_HTML,
    PIECE_OF_HTML
  }

  /** Who has asked, as far as the request says. */
  enum Asker {
    CRAWLER,

    /** An element of a page, such as an image. */
    ELEMENT,

    SCRIPT
  }

  /** Returns {@link #NONE} unless the block starts a request. */
  static WarcRequest of(byte[] block) {
    Matcher method =
        METHOD.matcher(new String(block, 0, Math.min(block.length, LONGEST_METHOD), ISO_8859_1));
    if (!method.lookingAt()) {
      return NONE;
    }
    HttpParser parser = new HttpParser();
    parser.lenientRequest();
    parser.parse(ByteBuffer.wrap(block));
    Wish wish = wishOf(parser.headers());
    List<String> destinations = parser.headers().all("Sec-Fetch-Dest");
    Asker asker =
        wish == Wish.PIECE_OF_HTML || destinations.contains("empty")
            ? Asker.SCRIPT
            : DOCUMENTS.containsAll(destinations) ? Asker.CRAWLER : Asker.ELEMENT;
    return new WarcRequest(method.group(), wish, asker);
  }

  private static Wish wishOf(MessageHeaders headers) {
    List<String> types =
        headers.all("Accept").stream()
            .flatMap(it -> Stream.of(it.toLowerCase(Locale.ROOT).split(",", -1)))
            .filter(it -> it.contains("/") && !UNWANTED.matcher(it).find())
            .map(it -> it.split(";", 2)[0].strip())
            .toList();
    boolean namesHtml =
        types.contains("text/*") || types.stream().anyMatch(WarcCapture.HTML::contains);
    if (headers.all("X-Requested-With").stream().anyMatch("XMLHttpRequest"::equalsIgnoreCase)
        || Stream.of("HX-Request", "X-PJAX", "Turbo-Frame")
            .anyMatch(name -> headers.first(name).isPresent())) {
      return Wish.PIECE_OF_HTML;
    } else if (!types.isEmpty() && !namesHtml && !types.contains("*/*")) {
      return Wish.NO_HTML;
    } else if (headers.all("Sec-Fetch-Dest").contains("empty")) {
      return Wish.SCRIPTED;
    } else if (!DOCUMENTS.containsAll(headers.all("Sec-Fetch-Dest"))) {
      return Wish.NO_HTML;
    }
    return !namesHtml && types.contains("application/json") ? Wish.RATHER_JSON : Wish.PAGE;
  }

  boolean isKnown() {
    return !method.isEmpty();
  }

  /** Returns whether a crawler that wants the page may have sent it. */
  boolean mayBeForThePage() {
    return method.equals("GET") && (wish == Wish.PAGE || wish == Wish.RATHER_JSON);
  }

  /** Returns what its answer says of the page. A whole fetch is taken or listed as lost. */
  WarcCapture judge(WarcCapture answer, FetchFields wanted) {
    if (!method.equals("GET")) {
      return method.equals("HEAD") || wanted.isWhole()
          ? answer.discarded("it answers a %s request".formatted(method), wanted)
          : WarcCapture.SILENT;
    } else if (answer.kind() == Kind.PAGE && wish == Wish.PIECE_OF_HTML) {
      return answer.discarded("it answers a script, and may be only a piece of the page", wanted);
    } else if (answer.kind() != Kind.GONE || !explains(answer.head())) {
      return answer;
    }
    boolean isWhatTheUrlHolds =
        asker == Asker.CRAWLER || (asker == Asker.ELEMENT && answer.head().status() / 100 == 2);
    return wanted.isWhole() && isWhatTheUrlHolds
        ? answer
        : answer.discarded("it answers a page's own request, and may hide a page", wanted);
  }

  /** Returns whether a page that exists could have given this answer, which is no page. */
  private boolean explains(WarcCapture.Head answer) {
    boolean isData = answer.status() / 100 == 2 || answer.status() == 406;
    return switch (wish) {
      case PAGE -> false;
      case RATHER_JSON -> isData && WarcCapture.mediaType(answer.headers()).endsWith("json");
      case SCRIPTED, PIECE_OF_HTML -> isData;
      case NO_HTML -> true;
    };
  }
}
