package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.stream.FieldChunker;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.netpreserve.jwarc.HttpParser;
import org.netpreserve.jwarc.MessageHeaders;

/**
 * What one record of a web archive says about the page at its URL.
 *
 * @param reason why it is unchanged or has failed
 * @param head the HTTP header of a fetch that gives a line
 * @param html the page, in valid UTF-8
 * @param body the answer's bytes, if the input wants them
 */
@SuppressWarnings("ArrayRecordComponent") // Captures are never compared.
record WarcCapture(Kind kind, String reason, Head head, byte[] html, byte[] body) {
  enum Kind {
    PAGE,
    /** A definite answer that is no page, such as a 404, a redirect or an image. */
    GONE,
    /** The page exists, but the record does not hold it. */
    UNCHANGED,
    /** The page may exist, but was not fetched or cannot be read. */
    FAILED,
    /** A request, the crawler's notes and the like, which say nothing of the page. */
    SILENT
  }

  private static final int LARGEST_PAGE = 64 << 20;
  private static final int LARGEST_RESPONSE = LARGEST_PAGE + (4 << 20);

  /** Up to this size, memory is allocated from a record's stated length before its bytes arrive. */
  private static final int LARGEST_TRUSTED_SIZE = 1 << 20;

  /** It has the response's header. No share of the buffers covers it. */
  private static final int START_OF_TOO_LARGE = 128 << 10;

  /** As in Chromium. Parsed, a header of many short fields takes dozens of times its size. */
  private static final int LARGEST_HEADER = 256 << 10;

  /** A page with more is no text. As JSON, which takes six bytes for each, it would fill a heap. */
  private static final int MOST_CONTROL_CHARACTERS = 1 << 20;

  static final Set<String> HTML = Set.of("text/html", "application/xhtml+xml");
  private static final Pattern TYPE_END = Pattern.compile("[;,\\s]");
  private static final Set<String> NO_TYPE =
      Set.of("*/*", "unknown/unknown", "application/unknown");

  /**
   * These blame the request, the way to the server or the moment, and so say nothing of the page.
   */
  private static final Set<Integer> INDEFINITE = Set.of(407, 408, 412, 416, 421, 425, 429, 499);

  static final WarcCapture SILENT = new WarcCapture(Kind.SILENT, "", Head.NONE);

  /** As browsers take it, which is in more spellings than the library does. */
  private static final Pattern STATUS_LINE =
      Pattern.compile("(?i)\\s*HTTP(?:/[0-9.]*)?[ \\t]+([0-9]{3})(?![0-9])");

  private static final int STATUS_BYTES = 64;
  private static final byte[] PLAIN_STATUS_LINE = "HTTP/1.1 200 OK".getBytes(ISO_8859_1);

  /** What browsers take for HTML if it has no type, by the MIME Sniffing Standard. */
  private static final Pattern UNTYPED_HTML =
      Pattern.compile(
          "(?i)\\s*<(!doctype html|html|head|script|iframe|h1|div|font|table|a|style|title|b|body|br|p|!--)[\\s>]");

  /** The header of a record's final response, and where in the record it ends. */
  record Head(int end, int status, MessageHeaders headers) {
    static final Head NONE = new Head(0, 0, MessageHeaders.of());

    /** A resource record holds a body alone, which its own header describes. */
    static Head of(WarcRecord record, byte[] block) throws IOException {
      return record.headers().contains("WARC-Type", "resource")
          ? new Head(0, 200, record.headers())
          : of(block);
    }

    /** Passes over interim responses, such as 100 Continue and 103 Early Hints. */
    static Head of(byte[] block) throws IOException {
      ByteBuffer rest = ByteBuffer.wrap(block, 0, Math.min(block.length, LARGEST_HEADER));
      while (true) {
        int start = rest.position();
        Matcher line =
            STATUS_LINE.matcher(
                new String(block, start, Math.min(rest.remaining(), STATUS_BYTES), ISO_8859_1));
        HttpParser parser = new HttpParser();
        parser.lenientResponse();
        if (line.lookingAt()) {
          parser.parse(ByteBuffer.wrap(PLAIN_STATUS_LINE));
          parser.parse(rest.position(start + line.end()));
        }
        if (!parser.isFinished()) {
          throw new UnusablePage("its HTTP header is cut short, garbled or too large");
        }
        int status = Integer.parseInt(line.group(1));
        if (status / 100 != 1 || status == 101) {
          return new Head(rest.position(), status, parser.headers());
        }
      }
    }
  }

  private WarcCapture(Kind kind, String reason, Head head) {
    this(kind, reason, head, null, null);
  }

  private static WarcCapture revisit(Head head) {
    return new WarcCapture(Kind.UNCHANGED, "a revisit record", head);
  }

  /**
   * Returns what is left if it cannot count. A page may exist, so a snapshot must not delete it
   * unasked. With whole fetches, so may any other record.
   */
  WarcCapture discarded(String why, FetchFields wanted) {
    return kind == Kind.SILENT || (kind == Kind.GONE && !wanted.isWhole()) ? SILENT : failed(why);
  }

  static WarcCapture failed(String reason) {
    return new WarcCapture(Kind.FAILED, reason, Head.NONE);
  }

  /**
   * Reads a record whose URL is on the web. Only damage to the archive itself throws, or {@code
   * outgrow}, which is told its size before a large page is taken into memory.
   */
  static WarcCapture of(
      WarcRecord record, String url, FetchFields wanted, LongConsumer outgrow, BlockCheck check)
      throws IOException {
    return switch (record.headers().first("WARC-Type").orElse("")) {
      case "response" -> ofResponse(record, url, false, wanted, outgrow, check);
      case "revisit" -> ofResponse(record, url, true, wanted, outgrow, check);
      case "resource" ->
          wanted.isWhole() || HTML.contains(mediaType(record.headers()))
              ? ofResponse(record, url, false, wanted, outgrow, check)
              : SILENT;
      default -> SILENT;
    };
  }

  /**
   * Returns whether it is one of the {@link TransientResponses}, after which a crawler often gets
   * the page.
   */
  boolean isDetour() {
    return kind == Kind.FAILED && !head.equals(Head.NONE);
  }

  private static WarcCapture ofResponse(
      WarcRecord record,
      String url,
      boolean isRevisit,
      FetchFields wanted,
      LongConsumer outgrow,
      BlockCheck check)
      throws IOException {
    byte[] block = blockOf(record, wanted, outgrow);
    check.begin(block);
    // The response is in memory now, so whatever fails from here on is the web server's fault.
    try {
      Head head = Head.of(record, block);
      int status = head.status();
      String type = mediaType(head.headers());
      Optional<String> detour =
          TransientResponses.reasonOf(head, url)
              .or(
                  () ->
                      Optional.of(Firewalls.REASON).filter(any -> isChallengingError(block, head)));
      boolean isPage = !hasNoPage(status, type);
      if (status == 304) {
        return new WarcCapture(Kind.UNCHANGED, "status 304", head);
      } else if (detour.isPresent()) {
        return new WarcCapture(Kind.FAILED, detour.get(), head);
      } else if (isPage ? status != 200 : status == 206 && wanted.isWhole()) {
        return failed("status " + status);
      } else if (!isPage && !wanted.needsBody()) {
        boolean keepsBody = wanted.keepsBody() && !isRevisit;
        return new WarcCapture(
            Kind.GONE,
            "",
            head,
            null,
            keepsBody ? bodyIfWhole(record, block, head, outgrow) : null);
      } else if (isRevisit) {
        return revisit(head);
      } else if (type.isEmpty() && block.length < record.body().size()) {
        return failed("it has no Content-Type");
      } else if (Math.max(block.length, record.body().size()) > LARGEST_RESPONSE
          || isPartial(record.headers())) {
        return failed("it is too large, truncated or in segments");
      }
      byte[] body = bodyOf(block, head, isCapped(record.headers()), outgrow);
      Optional<String> doubt =
          status == 200
              ? new HttpBody(block, head.end(), head.headers(), false).doubt(body.length)
              : Optional.empty();
      if (!isPage) {
        return doubt
            .map(WarcCapture::failed)
            .orElse(new WarcCapture(Kind.GONE, "", head, null, body));
      } else if (type.isEmpty()
          && !UNTYPED_HTML.matcher(ContentEncoding.startOf(body, 0)).lookingAt()) {
        return failed("it has no Content-Type");
      } else if (Firewalls.isChallenge(head.headers(), body)) {
        return new WarcCapture(Kind.FAILED, Firewalls.REASON, head);
      }
      byte[] html =
          Charsets.toUtf8(
              body,
              head.headers().all("Content-Type"),
              type,
              record.headers().all("WARC-Identified-Payload-Type"));
      if (!fits(html)) {
        return failed("it is too large");
      } else if (html.length > body.length && body.length > FieldChunker.LARGE_RECORD) {
        outgrow.accept(html.length);
      }
      WarcCapture page =
          new WarcCapture(Kind.PAGE, "", head, html, wanted.keepsBody() ? body : null);
      return doubt.map(WarcCapture::failed).orElse(page);
    } catch (DeltaForgeException ours) {
      // A timeout in waiting for memory is no fault of the page, which must not be skipped.
      throw ours;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // A revisit need not repeat the headers. The JDK's gzip recurses once for each empty member.
      return isRevisit
          ? revisit(Head.NONE)
          : failed(e instanceof UnusablePage ? e.getMessage() : "it is cut short or garbled");
    }
  }

  /** Firewalls also send their challenges with these statuses, which would delete the page. */
  private static boolean isChallengingError(byte[] block, Head head) {
    if ((head.status() != 401 && head.status() != 403)
        || block.length - head.end() > Firewalls.LARGEST_CHALLENGE) {
      return false;
    }
    try {
      byte[] body = bodyOf(block, head, false, Firewalls.LARGEST_CHALLENGE, size -> {});
      return Firewalls.isChallenge(head.headers(), body);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Returns null in place of a failure, since only a job that waits has asked for this body. */
  private static byte[] bodyIfWhole(
      WarcRecord record, byte[] block, Head head, LongConsumer outgrow) throws IOException {
    if (block.length < record.body().size()
        || block.length > LARGEST_RESPONSE
        || isPartial(record.headers())) {
      return null;
    }
    try {
      byte[] body = bodyOf(block, head, isCapped(record.headers()), outgrow);
      return head.status() == 200
              && new HttpBody(block, head.end(), head.headers(), false)
                  .doubt(body.length)
                  .isPresent()
          ? null
          : body;
    } catch (DeltaForgeException ours) {
      throw ours;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      return null;
    }
  }

  /**
   * Reads one byte more than a response may have, at most. Of a large one that is not wanted, such
   * as a video, or that says it is too large, it reads only the start.
   */
  private static byte[] blockOf(WarcRecord record, FetchFields wanted, LongConsumer outgrow)
      throws IOException {
    long size = record.body().size();
    if (isTooLarge(record)) {
      return record.body().stream().readNBytes(START_OF_TOO_LARGE);
    } else if (size > LARGEST_TRUSTED_SIZE) {
      InputStream body = record.body().stream();
      byte[] start = body.readNBytes(FieldChunker.LARGE_RECORD);
      if (start.length < FieldChunker.LARGE_RECORD
          || !(wanted.needsBody() || isWanted(record, start, wanted))) {
        return start;
      }
      outgrow.accept(size);
      byte[] rest = body.readNBytes(LARGEST_RESPONSE + 1 - start.length);
      return ByteBuffer.allocate(start.length + rest.length).put(start).put(rest).array();
    }
    ByteBuffer block = ByteBuffer.allocate((int) size);
    while (block.hasRemaining()) {
      if (record.body().read(block) < 0) {
        throw new EOFException();
      }
    }
    return block.array();
  }

  /** Returns whether only a record's start is ever held in memory. */
  static boolean isTooLarge(WarcRecord record) throws IOException {
    return record.body().size() > LARGEST_RESPONSE;
  }

  /** Returns a response's body as it is stored, and without its framing, as far as it has them. */
  static List<byte[]> payloadsOf(byte[] block) {
    List<byte[]> payloads = new ArrayList<>();
    try {
      Head head = Head.of(block);
      payloads.add(Arrays.copyOfRange(block, head.end(), block.length));
      payloads.add(new HttpBody(block, head.end(), head.headers(), false).read());
    } catch (IOException | RuntimeException garbled) {
      return payloads;
    }
    return payloads;
  }

  /** Unless this holds, the header alone decides what becomes of a response. */
  private static boolean isWanted(WarcRecord record, byte[] start, FetchFields wanted) {
    try {
      Head head = Head.of(record, start);
      String type = mediaType(head.headers());
      return (head.status() == 200 && HTML.contains(type))
          || (wanted.keepsBody() && hasNoPage(head.status(), type));
    } catch (IOException | RuntimeException garbled) {
      return false;
    }
  }

  private static boolean hasNoPage(int status, String type) {
    return switch (status / 100) {
      case 3 -> true;
      case 2 -> status == 204 || !(type.isEmpty() || HTML.contains(type));
      case 4 -> !INDEFINITE.contains(status);
      default -> false;
    };
  }

  /** A crawler with a limit on size will never send more of this page, so its start must do. */
  static boolean isCapped(MessageHeaders warc) {
    return warc.contains("WARC-Truncated", "length");
  }

  /** What a timeout or a broken connection left of a page must not replace the whole one. */
  static boolean isPartial(MessageHeaders warc) {
    return (warc.first("WARC-Truncated").isPresent() && !isCapped(warc))
        || warc.first("WARC-Segment-Number").isPresent();
  }

  /** Of several Content-Type headers, browsers obey the last. */
  static String mediaType(MessageHeaders headers) {
    return headers.all("Content-Type").stream()
        .map(value -> TYPE_END.split(value.strip(), 2)[0].toLowerCase(Locale.ROOT))
        .filter(type -> type.contains("/") && !NO_TYPE.contains(type))
        .reduce("", (earlier, later) -> later);
  }

  static byte[] bodyOf(byte[] block, Head head, boolean isCapped, LongConsumer outgrow)
      throws IOException {
    return bodyOf(block, head, isCapped, LARGEST_PAGE, outgrow);
  }

  private static byte[] bodyOf(
      byte[] block, Head head, boolean isCapped, int most, LongConsumer outgrow)
      throws IOException {
    ContentEncoding reader = new ContentEncoding(most, isCapped, outgrow);
    byte[] body = new HttpBody(block, head.end(), head.headers(), isCapped).read();
    if (body.length > most) {
      throw new UnusablePage("it is too large");
    }
    List<String> codings = new ArrayList<>(head.headers().all("Content-Encoding"));
    codings.addAll(head.headers().all("Transfer-Encoding"));
    return reader.decode(body, codings);
  }

  /** The limit is on the page as UTF-8, which can be three times the size that it was sent in. */
  private static boolean fits(byte[] html) {
    if (html.length <= MOST_CONTROL_CHARACTERS) {
      return true;
    }
    int controls = 0;
    for (byte b : html) {
      controls += b >= 0 && b < ' ' && b != '\n' && b != '\r' && b != '\t' && b != '\f' ? 1 : 0;
    }
    return html.length <= LARGEST_PAGE && controls <= MOST_CONTROL_CHARACTERS;
  }
}
