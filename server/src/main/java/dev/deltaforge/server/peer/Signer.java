package dev.deltaforge.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Signs with HMAC-SHA256, or encrypts. What is signed for one purpose is worthless for another. */
final class Signer {
  private static final String ALGORITHM = "HmacSHA256";

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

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

  /** Returns a nonce, and the message so that only a holder of the secret can read or change it. */
  byte[] encrypt(String purpose, byte[] message) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      byte[] hidden = cipher(Cipher.ENCRYPT_MODE, purpose, nonce).doFinal(message);
      return ByteBuffer.allocate(NONCE_BYTES + hidden.length).put(nonce).put(hidden).array();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has AES-GCM.", e);
    }
  }

  /** Returns the message, if it was encrypted for this purpose by a holder of the secret. */
  Optional<byte[]> decrypt(String purpose, byte[] both) {
    if (both == null || both.length < NONCE_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          cipher(Cipher.DECRYPT_MODE, purpose, Arrays.copyOf(both, NONCE_BYTES))
              .doFinal(both, NONCE_BYTES, both.length - NONCE_BYTES));
    } catch (GeneralSecurityException forged) {
      return Optional.empty();
    }
  }

  private Cipher cipher(int mode, String purpose, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    var own = new SecretKeySpec(sign("key of " + purpose, new byte[0]), "AES");
    cipher.init(mode, own, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    return cipher;
  }
}
