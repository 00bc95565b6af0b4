package dev.deltaforge.server.routes;

import static com.fasterxml.jackson.core.JsonToken.END_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.END_OBJECT;
import static com.fasterxml.jackson.core.JsonToken.START_ARRAY;
import static com.fasterxml.jackson.core.JsonToken.START_OBJECT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets a client carry the description of a staged file from one server to another. It names files
 * of the store, so it is signed with the store's secret: no client can make one up or alter one.
 */
final class Receipts {
  private static final String ALGORITHM = "HmacSHA256";
  private static final JsonFactory PARSERS =
      JsonFactory.builder().disable(StreamReadFeature.AUTO_CLOSE_SOURCE).build();
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private final SecretKeySpec key;

  Receipts(byte[] secret) {
    key = new SecretKeySpec(secret, ALGORITHM);
  }

  /** No two receipts are the same, though the descriptions of two empty files are. */
  String issue(byte[] description) {
    String payload = BASE64.encodeToString(description) + "~" + UUID.randomUUID();
    return payload + "." + signature(payload);
  }

  /** Reads {@code {"receipts": […]}}, and stops at the first that is not this store's. */
  <T> List<T> redeemAll(InputStream body, Function<byte[], T> decode) throws IOException {
    List<T> redeemed = new ArrayList<>();
    Set<String> signatures = new HashSet<>();
    try (JsonParser in = PARSERS.createParser(body)) {
      require(in.nextToken() == START_OBJECT && "receipts".equals(in.nextFieldName()));
      require(in.nextToken() == START_ARRAY);
      for (String receipt = in.nextTextValue(); receipt != null; receipt = in.nextTextValue()) {
        redeemed.add(decode.apply(redeem(receipt)));
        require(signatures.add(receipt.substring(receipt.indexOf('.'))));
      }
      require(in.currentToken() == END_ARRAY && in.nextToken() == END_OBJECT);
    } catch (JsonProcessingException e) {
      require(false);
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

  private byte[] redeem(String receipt) {
    int dot = receipt.indexOf('.');
    String payload = receipt.substring(0, Math.max(dot, 0));
    byte[] offered = receipt.substring(dot + 1).getBytes(UTF_8);
    if (!MessageDigest.isEqual(offered, signature(payload).getBytes(UTF_8))) {
      throw new DeltaForgeException(
          ErrorCode.BAD_INPUT,
          "A receipt is not one that this store issued. None of the batch was accepted.");
    }
    return Base64.getUrlDecoder().decode(payload.substring(0, payload.indexOf('~')));
  }

  private String signature(String payload) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return BASE64.encodeToString(mac.doFinal(("receipt " + payload).getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java has " + ALGORITHM, e);
    }
  }
}
