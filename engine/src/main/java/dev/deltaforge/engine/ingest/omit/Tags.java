package dev.deltaforge.engine.ingest.omit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.ingest.part.Parts;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns fingerprints into the tags that clients keep, and back. For one thread.
 *
 * <p>A tag is the fingerprint, mixed with the client's own hash of the record and encrypted. So it
 * tells nothing about the fingerprint. If it is damaged, or comes back with another record's hash,
 * from another store or after a deploy, it decrypts to a fingerprint that no record has.
 */
final class Tags {
  /** A handle is the client's name for a line. Its last 16 bytes are its hash of the record. */
  static final int HANDLE = 24;

  static final int TAG = Parts.FINGERPRINT;

  private final Cipher encrypt;
  private final Cipher decrypt;

  Tags(SecretKeySpec key) {
    try {
      // One block at a time, as a keyed permutation.
      encrypt = cipher(Cipher.ENCRYPT_MODE, key);
      decrypt = cipher(Cipher.DECRYPT_MODE, key);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has AES.", e);
    }
  }

  /** The key depends on the job, since new code may refuse a record that the old code took. */
  static SecretKeySpec key(byte[] secret, String job, String input) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, "HmacSHA256"));
      byte[] derived = mac.doFinal(String.join("\n", "tags", input, job).getBytes(UTF_8));
      return new SecretKeySpec(derived, 0, 16, "AES");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has HMAC-SHA256.", e);
    }
  }

  /** Returns the tag of a fingerprint, for the handle that {@code label} starts with. */
  byte[] tag(byte[] fingerprint, byte[] label) {
    return encrypt.update(mix(Arrays.copyOf(fingerprint, TAG), label));
  }

  /** Returns the fingerprint that a handle and its tag stand for. */
  byte[] fingerprint(byte[] label) {
    return mix(decrypt.update(label, HANDLE, TAG), label);
  }

  private static byte[] mix(byte[] block, byte[] label) {
    for (int i = 0; i < TAG; i++) {
      block[i] ^= label[HANDLE - TAG + i];
    }
    return block;
  }

  @SuppressWarnings("InsecureCryptoUsage") // Each message is exactly one block.
  private static Cipher cipher(int mode, SecretKeySpec key) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
    cipher.init(mode, key);
    return cipher;
  }
}
