package dev.deltaforge.worker.leader;

/** The use of a worker, which is not retired until this is closed. */
public interface Lease extends AutoCloseable {
  Connection connection();

  /** Says in a sentence what became of a worker whose link has closed. */
  String fate();

  @Override
  void close();
}
