package dev.deltaforge.store.io;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts one temporary file, if this process is to leave no row on its disks in the clear. The
 * key exists only in memory. It is AES in counter mode, so any range can be read by itself, and no
 * position may be written twice. Thread-safe.
 */
public final class LocalCipher {
  /** Is set in a process that encrypts, and passed on to its children. */
  public static final String PROPERTY = "deltaforge.encryptsLocalFiles";

  private static final int BLOCK_BYTES = 16;
  private static final LocalCipher NONE = new LocalCipher(null);

  private final SecretKeySpec key;

  private LocalCipher(SecretKeySpec key) {
    this.key = key;
  }

  /** Has this process encrypt each temporary file that it makes from now on. */
  public static void turnOn() {
    System.setProperty(PROPERTY, "true");
  }

  public static boolean isOn() {
    return Boolean.getBoolean(PROPERTY);
  }

  /** Returns one with a key of its own, or one that changes nothing. */
  public static LocalCipher forNewFile() {
    if (!isOn()) {
      return NONE;
    }
    byte[] key = new byte[2 * BLOCK_BYTES];
    new SecureRandom().nextBytes(key);
    return new LocalCipher(new SecretKeySpec(key, "AES"));
  }

  /** Returns what to write at a position of the file, and leaves {@code bytes} as they are. */
  public ByteBuffer encrypt(long position, byte[] bytes, int offset, int length) {
    if (key == null) {
      return ByteBuffer.wrap(bytes, offset, length).slice();
    }
    byte[] encrypted = new byte[length];
    apply(position, bytes, offset, length, encrypted, 0);
    return ByteBuffer.wrap(encrypted);
  }

  /** Decrypts in place what was read from a position of the file. */
  public void decrypt(long position, byte[] bytes, int offset, int length) {
    if (key != null && length > 0) {
      apply(position, bytes, offset, length, bytes, offset);
    }
  }

  private void apply(long position, byte[] from, int offset, int length, byte[] to, int start) {
    byte[] counter = ByteBuffer.allocate(BLOCK_BYTES).putLong(8, position / BLOCK_BYTES).array();
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      cipher.update(new byte[(int) (position % BLOCK_BYTES)]);
      cipher.doFinal(from, offset, length, to, start);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java has AES.", e);
    }
  }
}
