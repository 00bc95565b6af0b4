package dev.deltaforge.store.io;

/** Offers the storage behind one kind of URL. Found by {@link java.util.ServiceLoader}. */
public interface StorageProvider {
  /** Returns the scheme of its URLs, such as {@code hdfs}. */
  String scheme();

  /** Returns the storage at a URL of that scheme. */
  Storage connect(String location);
}
