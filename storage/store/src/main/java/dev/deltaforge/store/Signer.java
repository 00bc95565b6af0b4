package dev.deltaforge.store;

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
public final class Signer {
  private static final String ALGORITHM = "HmacSHA256";

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec key;

  public Signer(byte[] secret) {
    key = new SecretKeySpec(secret, ALGORITHM);
  }

  public byte[] sign(String purpose, byte[] message) {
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
  public byte[] encrypt(String purpose, byte[] message) {
    return new Sealer(purpose).encrypt(message);
  }

  /** Returns the message, if it was encrypted for this purpose by a holder of the secret. */
  public Optional<byte[]> decrypt(String purpose, byte[] both) {
    return new Sealer(purpose).decrypt(both);
  }

  /** Does the same for one purpose. Making it costs more than a short message does. Thread-safe. */
  public final class Sealer {
    private final SecretKeySpec own;
    private final Cipher cipher;

    /** Starts at random, and counts in its last eight bytes. */
    private final ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);

    public Sealer(String purpose) {
      own = new SecretKeySpec(sign("key of " + purpose, new byte[0]), "AES");
      RANDOM.nextBytes(nonce.array());
      try {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new AssertionError("Every Java has AES-GCM.", e);
      }
    }

    public synchronized byte[] encrypt(byte[] message) {
      int counter = NONCE_BYTES - Long.BYTES;
      nonce.putLong(counter, nonce.getLong(counter) + 1);
      byte[] both = Arrays.copyOf(nonce.array(), NONCE_BYTES + message.length + TAG_BYTES);
      try {
        start(Cipher.ENCRYPT_MODE, both).doFinal(message, 0, message.length, both, NONCE_BYTES);
        return both;
      } catch (GeneralSecurityException e) {
        throw new AssertionError("Every Java has AES-GCM.", e);
      }
    }

    public synchronized Optional<byte[]> decrypt(byte[] both) {
      if (both == null || both.length < NONCE_BYTES + TAG_BYTES) {
        return Optional.empty();
      }
      try {
        return Optional.of(
            start(Cipher.DECRYPT_MODE, both).doFinal(both, NONCE_BYTES, both.length - NONCE_BYTES));
      } catch (GeneralSecurityException forged) {
        return Optional.empty();
      }
    }

    private Cipher start(int mode, byte[] both) throws GeneralSecurityException {
      cipher.init(mode, own, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, both, 0, NONCE_BYTES));
      return cipher;
    }
  }
}
