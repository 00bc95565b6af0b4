package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The 64-bit hashes of the keys that some lines write. Immutable, and saved as Base64. */
public final class KeyHashes implements Serializable {
  private static final long serialVersionUID = 1;

  private final long[] hashes;

  /** Takes over the array. */
  public KeyHashes(long[] hashes) {
    this.hashes = hashes;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static KeyHashes fromBytes(byte[] bytes) {
    long[] hashes = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(hashes);
    return new KeyHashes(hashes);
  }

  @JsonValue
  public byte[] toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * hashes.length);
    bytes.asLongBuffer().put(hashes);
    return bytes.array();
  }

  public int size() {
    return hashes.length;
  }

  /** Offers each hash until one is wanted, and returns whether one was. */
  public boolean anyMatch(LongPredicate wanted) {
    for (long hash : hashes) {
      if (wanted.test(hash)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyHashes that && Arrays.equals(hashes, that.hashes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(hashes);
  }
}
