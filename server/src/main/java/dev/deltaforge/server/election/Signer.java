package dev.deltaforge.server.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs with HMAC-SHA256. What is signed for one purpose is worthless for another. */
final class Signer {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int SIGNATURE_BYTES = 32;

  private final SecretKeySpec key;

  Signer(byte[] secret) {
    key = new SecretKeySpec(secret, ALGORITHM);
  }

  byte[] sign(String purpose, byte[] message) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update((purpose + "\0").getBytes(UTF_8));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has HMAC-SHA256.", e);
    }
  }

  /** Returns the signature followed by the message. */
  byte[] seal(String purpose, byte[] message) {
    return ByteBuffer.allocate(SIGNATURE_BYTES + message.length)
        .put(sign(purpose, message))
        .put(message)
        .array();
  }

  /** Returns the message, if it was sealed for this purpose by a holder of the secret. */
  Optional<byte[]> open(String purpose, byte[] sealed) {
    if (sealed == null || sealed.length < SIGNATURE_BYTES) {
      return Optional.empty();
    }
    byte[] message = Arrays.copyOfRange(sealed, SIGNATURE_BYTES, sealed.length);
    return MessageDigest.isEqual(sign(purpose, message), Arrays.copyOf(sealed, SIGNATURE_BYTES))
        ? Optional.of(message)
        : Optional.empty();
  }
}
