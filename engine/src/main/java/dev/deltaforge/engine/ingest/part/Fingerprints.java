package dev.deltaforge.engine.ingest.part;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * SHA-256, salted with the store's secret. A page's author does not know the secret, and so cannot
 * search for an edit that keeps the first half of the hash. For one thread.
 */
final class Fingerprints {
  private final byte[] secret;
  private final MessageDigest sha;
  private final byte[] hash = new byte[32];

  Fingerprints(byte[] secret) {
    this.secret = secret;
    try {
      sha = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java has SHA-256.", e);
    }
    sha.update(secret);
  }

  Fingerprints add(byte[] bytes, int from, int to) {
    sha.update(bytes, from, to - from);
    return this;
  }

  /** Returns an array that starts with the fingerprint of what was added, until the next call. */
  byte[] finish() {
    try {
      sha.digest(hash, 0, hash.length);
    } catch (DigestException e) {
      throw new AssertionError("The array fits the hash.", e);
    }
    sha.update(secret);
    return hash;
  }
}
