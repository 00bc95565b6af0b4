package dev.deltaforge.server.routes;

import static com.fasterxml.jackson.core.JsonToken.END_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.END_OBJECT;
import static com.fasterxml.jackson.core.JsonToken.START_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.START_OBJECT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets a client carry the description of a staged file from one server to another, encrypted and
 * authenticated under a key from the store's secret. It names files of the store, so no client may
 * make one up or alter one. Nor may a client read one: it has the fingerprints of lines that the
 * client chose, which could be compared with that of a record which only an admin may read.
 */
final class Receipts {
  /** Rises with each release that describes a staged file otherwise. */
  private static final String PREFIX = "3.";

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final Pattern NUMBER = Pattern.compile("(?<=:)-?[0-9]+");

  /** Whether a part has these tells whether its lines are in the store already. */
  private static final Pattern OPTIONAL =
      Pattern.compile(",\"(original|markers)\":(null|\\{[^}]*})");

  private static final String OF_EACH_PART = "\"raw_bytes\"";
  private static final String ROOM_FOR_OPTIONAL = " ".repeat(256);
  private static final String LONGEST_NUMBER = Long.toString(Long.MIN_VALUE);

  /** Redeeming a receipt takes about eight bytes for each of its characters. */
  private static final int LONGEST =
      (int) Math.min(20_000_000, Runtime.getRuntime().maxMemory() / 24);

  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxStringLength(LONGEST).build())
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .build();

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;

  Receipts(byte[] secret) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
      key = new SecretKeySpec(mac.doFinal("receipt key".getBytes(UTF_8)), "AES");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has HMAC-SHA256.", e);
    }
  }

  /** No two receipts are the same, though the descriptions of two empty files are. */
  String issue(byte[] json) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(padded(json));
      byte[] both = ByteBuffer.allocate(NONCE_BYTES + sealed.length).put(nonce).put(sealed).array();
      return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(both);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has AES-GCM.", e);
    }
  }

  /** Reads {@code {"receipts": […]}}, and stops at the first that is not this store's. */
  <T> List<T> redeemAll(InputStream body, Function<byte[], T> decode) {
    List<T> redeemed = new ArrayList<>();
    Set<ByteBuffer> nonces = new HashSet<>();
    try (JsonParser in = PARSERS.createParser(body)) {
      require(in.nextToken() == START_OBJECT && "receipts".equals(in.nextFieldName()));
      require(in.nextToken() == START_ARRAY);
      for (String receipt = in.nextTextValue(); receipt != null; receipt = in.nextTextValue()) {
        redeemed.add(decode.apply(redeem(receipt, nonces)));
      }
      require(in.currentToken() == END_ARRAY && in.nextToken() == END_OBJECT);
    } catch (JsonProcessingException e) {
      require(false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return redeemed;
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          "The body must be {\"receipts\": [\"…\"]}, with no receipt twice. Nothing was accepted.");
    }
  }

  /** A repeat is known by its nonce, because Base64 can spell the same bytes in several ways. */
  private byte[] redeem(String receipt, Set<ByteBuffer> nonces) {
    if (!receipt.startsWith(PREFIX)) {
      throw notIssued();
    }
    try {
      byte[] both = Base64.getUrlDecoder().decode(receipt.substring(PREFIX.length()));
      if (both.length < NONCE_BYTES + TAG_BITS / Byte.SIZE) {
        throw notIssued();
      }
      byte[] nonce = Arrays.copyOf(both, NONCE_BYTES);
      require(nonces.add(ByteBuffer.wrap(nonce)));
      return cipher(Cipher.DECRYPT_MODE, nonce)
          .doFinal(both, NONCE_BYTES, both.length - NONCE_BYTES);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw notIssued();
    }
  }

  private static DeltaForgeException notIssued() {
    return new DeltaForgeException(
        ErrorCode.BAD_INPUT,
        """
        A receipt is not one that this store issued, or comes from an older release. \
        None of the batch was accepted. Send its files again.""");
  }

  /**
   * Appends spaces, so that the length does not tell how many digits a hash has, or that a line is
   * a marker.
   */
  private static byte[] padded(byte[] json) {
    String alike =
        OPTIONAL
            .matcher(new String(json, UTF_8))
            .replaceAll("")
            .replace(OF_EACH_PART, ROOM_FOR_OPTIONAL);
    String widest = NUMBER.matcher(alike).replaceAll(LONGEST_NUMBER);
    byte[] padded = Arrays.copyOf(json, Math.max(json.length, widest.getBytes(UTF_8).length));
    Arrays.fill(padded, json.length, padded.length, (byte) ' ');
    return padded;
  }

  private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }
}
