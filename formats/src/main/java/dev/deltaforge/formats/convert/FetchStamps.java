package dev.deltaforge.formats.convert;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.formats.convert.WarcCapture.Head;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.netpreserve.jwarc.MessageHeaders;

/**
 * Gives a fetch its {@link Stamp}: its date, and the validators by which a revisit record or a 304
 * names the fetch that it repeats. A response has a validator for each way in which it may be
 * named. A revisit has only the strictest that it can give, since one shared validator makes a
 * match.
 *
 * <p>A validator is a hash of 48 bits, and then 16 bits for its kind. Part of the store's format.
 */
public final class FetchStamps {
  private static final Hasher64 HASH = Hashing.xxh3_64();
  private static final int KIND_BITS = 16;
  private static final long KIND = (1 << KIND_BITS) - 1;

  // The kind of a payload's digest has this bit, and the higher ones stand for its spelling.
  private static final long DIGEST = 2;

  /** Added to a digest's kind if the next 16 bits are mixed with how the payload is decoded. */
  private static final long DECODED = 1;

  private static final long ETAG = 4;
  private static final long MODIFIED = 8;

  /** Every response has one, even without a date. */
  private static final long FETCHED = 12;

  /** No response has these two. They mark a revisit that says it is HTML, or names another URL. */
  private static final long OF_A_PAGE = 16;

  private static final long OF_OTHER_URL = 20;

  /** Servers weaken or extend the ETag of a body that they compress, but not that of a 304. */
  private static final Pattern ETAG_DRESS = Pattern.compile("^W/|\"|-(gzip|br|zstd|deflate)\"?$");

  private FetchStamps() {}

  /**
   * Returns the stamp of a fetch that gave a page, or a definite answer that there is none. A 304
   * stands for a success, so it must not match the tags of an error or a redirect.
   */
  static Stamp ofAnswer(MessageHeaders warc, WarcCapture capture, FetchFields wanted) {
    Stamp stamp = ofAnswer(warc, capture);
    Head head = capture.head();
    // A revisit may repeat the whole header, the declared headers alone, or nothing.
    return wanted.isWhole()
        ? stating(stamp, "", wanted.headerTextOf(head), wanted.statementOf(head))
        : stamp;
  }

  private static Stamp ofAnswer(MessageHeaders warc, WarcCapture capture) {
    Head head = capture.head();
    boolean hasTags = head.status() < 300;
    long digest = digestOf(warc);
    return stampOf(
        warc,
        digest,
        capture.kind() == WarcCapture.Kind.PAGE ? decoded(digest, head) : 0,
        hasTags ? etagOf(head.headers().first("ETag")) : 0,
        hasTags ? modifiedOf(head) : 0,
        fetchedAt(WarcDates.timeIn(warc, "WARC-Date").orElse(Instant.EPOCH)));
  }

  /**
   * Returns the stamp of a revisit record or a 304. If its header would give a whole fetch another
   * record, it matches nothing, and so its URL is to be fetched again.
   */
  static Stamp ofRevisit(MessageHeaders warc, Head head, boolean isOfOtherUrl, FetchFields wanted) {
    Stamp stamp = ofRevisit(warc, head, isOfOtherUrl);
    return wanted.isWhole() ? stating(stamp, wanted.statementOf(head)) : stamp;
  }

  /** Gives each validator once for each statement, mixed with it unless that is empty. */
  private static Stamp stating(Stamp stamp, String... statements) {
    return stamp.withValidators(
        Stream.of(statements)
            .distinct()
            .mapToLong(it -> it.isEmpty() ? 0 : validator(it, 0))
            .flatMap(mix -> LongStream.of(stamp.validators()).map(it -> it ^ mix))
            .toArray());
  }

  private static Stamp ofRevisit(MessageHeaders warc, Head head, boolean isOfOtherUrl) {
    boolean isPage = WarcCapture.HTML.contains(WarcCapture.mediaType(head.headers()));
    // A 304 may have a server's default type, and the digest of its own empty body.
    boolean isFull = head.status() == 200;
    long digest = isFull || !BlockCheck.hasEmptyPayload(warc) ? digestOf(warc) : 0;
    long ofAPage = isFull && isPage ? OF_A_PAGE : 0;
    long named = isFull && isPage ? decoded(digest, head) : digest;
    if (named != 0 || isOfOtherUrl) {
      return stampOf(warc, named, ofAPage, isOfOtherUrl ? OF_OTHER_URL : 0);
    }
    long etag = etagOf(head.headers().first("ETag").or(() -> warc.first("WARC-Etag")));
    return stampOf(
        warc,
        etag != 0 ? etag : modifiedOf(head),
        WarcDates.timeIn(warc, "WARC-Refers-To-Date").map(FetchStamps::fetchedAt).orElse(0L),
        ofAPage);
  }

  /** What is known of a revisit that shares no validator with its URL's latest fetch. */
  public enum Evidence {
    SAME_PAGE,
    OTHER_PAGE,
    NONE
  }

  /**
   * Compares such a revisit with what its URL has.
   *
   * @param kept the key's validators, which are noise if another line has replaced their record
   */
  public static Evidence compare(long[] revisit, long[] kept, boolean hasRecord) {
    long digest = LongStream.of(revisit).filter(it -> (it & DIGEST) != 0).findFirst().orElse(0);
    boolean isOther = has(revisit, OF_OTHER_URL) || (!hasRecord && has(revisit, OF_A_PAGE));
    if (digest != 0 && hasRecord) {
      for (long validator : kept) {
        if (((validator ^ digest) & KIND & ~DECODED) == 0) {
          isOther = true;
          // Format 5 kept only digests, and not how their payloads were decoded.
          if (!has(kept, FETCHED) && (validator ^ digest) >>> (2 * KIND_BITS) == 0) {
            return Evidence.SAME_PAGE;
          }
        }
      }
      isOther |= !has(kept, FETCHED) && mayNameReplacedFetch(digest, kept);
    }
    return isOther ? Evidence.OTHER_PAGE : Evidence.NONE;
  }

  /**
   * Returns whether a digest may be that of the fetch whose page a line in another format replaced.
   * That fetch's validators are all XORed with one unknown number, so two of them and its digest
   * give its date. Format 5 kept a digest alone.
   */
  private static boolean mayNameReplacedFetch(long digest, long[] kept) {
    return (kept.length == 1 && kept[0] != 0)
        || LongStream.of(kept)
            .flatMap(one -> LongStream.of(kept).map(other -> one ^ other ^ digest))
            .anyMatch(date -> (date & KIND) == FETCHED && date >>> (KIND_BITS + Integer.SIZE) == 0);
  }

  private static boolean has(long[] validators, long kind) {
    return LongStream.of(validators).anyMatch(validator -> (validator & KIND) == kind);
  }

  /** A validator of 0 is left out. */
  private static Stamp stampOf(MessageHeaders warc, long... validators) {
    return WarcDates.timeIn(warc, "WARC-Date")
        .map(Stamp::ofTime)
        .orElse(Stamp.NONE)
        .withValidators(LongStream.of(validators).filter(it -> it != 0).toArray());
  }

  /** Digests in two algorithms or alphabets cannot be compared, so they are of different kinds. */
  private static long digestOf(MessageHeaders warc) {
    String text = warc.first("WARC-Payload-Digest").orElse("").toLowerCase(Locale.ROOT);
    long spelling = HASH.hashCharsToLong(text.split(":", 2)[0] + ":" + text.length());
    return text.isEmpty() ? 0 : validator(text, (spelling | DIGEST) & KIND & ~DECODED);
  }

  private static long decoded(long digest, Head head) {
    String charset =
        Charsets.inHeader(head.headers().all("Content-Type")).map(WebEncoding::name).orElse("");
    long decoding = HASH.hashCharsToLong(WarcCapture.mediaType(head.headers()) + ";" + charset);
    return digest == 0 ? 0 : (digest ^ ((decoding & KIND) << KIND_BITS)) | DECODED;
  }

  private static long etagOf(Optional<String> header) {
    return header.map(tag -> validator(ETAG_DRESS.matcher(tag).replaceAll(""), ETAG)).orElse(0L);
  }

  private static long modifiedOf(Head head) {
    return head.headers().first("Last-Modified").map(time -> validator(time, MODIFIED)).orElse(0L);
  }

  private static long fetchedAt(Instant time) {
    return (time.getEpochSecond() << KIND_BITS) | FETCHED;
  }

  private static long validator(String text, long kind) {
    return (HASH.hashCharsToLong(text) << KIND_BITS) | kind;
  }
}
