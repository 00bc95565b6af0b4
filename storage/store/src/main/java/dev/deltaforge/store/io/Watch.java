package dev.deltaforge.store.io;

/** Tells a listener of new files, from any process, so that it need not poll for them. */
public interface Watch extends AutoCloseable {
  /** Of a storage that cannot tell. */
  Watch NONE =
      new Watch() {
        @Override
        public boolean isLive() {
          return false;
        }

        @Override
        public void close() {}
      };

  /** Returns whether the listener will hear of the next file. It also hears when that ends. */
  boolean isLive();

  @Override
  void close();
}
