package dev.deltaforge.protocol;

import java.io.Serializable;

/**
 * Requests to an object store, by how they are billed. Each try counts.
 *
 * @param put includes the steps of multipart uploads
 * @param get includes {@code HEAD}
 */
public record StorageRequests(long put, long list, long get, long delete) implements Serializable {
  public static final StorageRequests NONE = new StorageRequests(0, 0, 0, 0);

  public long total() {
    return put + list + get + delete;
  }

  public StorageRequests plus(StorageRequests other) {
    return new StorageRequests(
        put + other.put, list + other.list, get + other.get, delete + other.delete);
  }

  public StorageRequests minus(StorageRequests other) {
    return new StorageRequests(
        put - other.put, list - other.list, get - other.get, delete - other.delete);
  }
}
