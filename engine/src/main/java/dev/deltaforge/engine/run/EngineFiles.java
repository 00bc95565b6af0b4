package dev.deltaforge.engine.run;

import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The store's files, for a thread that runs under the job's class loader. Each call switches back
 * to the engine's loader, because Hadoop finds its classes and settings through the context class
 * loader, and the threads that it starts inherit it. The calls are also timed.
 */
record EngineFiles(FileIO files, ClassLoader loader, StoreClock reading, StoreClock writing)
    implements FileIO {
  /** Must be called before the job's loader is set. */
  static EngineFiles of(FileIO files) {
    return new EngineFiles(
        files, Thread.currentThread().getContextClassLoader(), new StoreClock(), new StoreClock());
  }

  /** Returns other files, on the same loader and clocks. */
  EngineFiles over(FileIO other) {
    return new EngineFiles(other, loader, reading, writing);
  }

  /** Makes another call that writes, or waits for a write. */
  void write(Runnable call) {
    run(loader, writing, call);
  }

  @Override
  public NewFile create(String path) {
    return call(loader, writing, () -> new Writer(files.create(path), loader, writing));
  }

  @Override
  public OpenFile open(String path) {
    return call(loader, reading, () -> new Reader(files.open(path), loader, reading));
  }

  @Override
  public void prefetch(String path, int length) {
    run(loader, reading, () -> files.prefetch(path, length));
  }

  @Override
  public Optional<LongSupplier> cacheMisses() {
    return call(loader, reading, () -> files.cacheMisses());
  }

  private record Writer(NewFile file, ClassLoader loader, StoreClock clock) implements NewFile {
    @Override
    public void write(byte[] bytes, int offset, int length) {
      run(loader, clock, () -> file.write(bytes, offset, length));
    }

    @Override
    public void endWriting() {
      run(loader, clock, () -> file.endWriting());
    }

    @Override
    public void finish() {
      run(loader, clock, () -> file.finish());
    }

    @Override
    public void close() {
      run(loader, clock, () -> file.close());
    }
  }

  private record Reader(OpenFile file, ClassLoader loader, StoreClock clock) implements OpenFile {
    @Override
    public void read(long position, byte[] into, int offset, int length) {
      run(loader, clock, () -> file.read(position, into, offset, length));
    }

    @Override
    public boolean distrust() {
      return call(loader, clock, () -> file.distrust());
    }

    @Override
    public Optional<OpenFile> behindCopy() {
      return call(
          loader,
          clock,
          () -> file.behindCopy().map(original -> new Reader(original, loader, clock)));
    }

    @Override
    public void close() {
      run(loader, clock, () -> file.close());
    }
  }

  /** Within a step, any exception but ours would be taken for the job's. */
  private static RuntimeException ofStorage(RuntimeException thrown) {
    return thrown instanceof DeltaForgeException || thrown instanceof CancellationException
        ? thrown
        : new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The storage failed with %s. Nothing was published; run again.".formatted(thrown),
            thrown);
  }

  private static void run(ClassLoader loader, StoreClock clock, Runnable call) {
    long start = System.nanoTime();
    try (var unused = ContextLoader.set(loader)) {
      call.run();
    } catch (RuntimeException e) {
      throw ofStorage(e);
    } finally {
      clock.addSince(start);
    }
  }

  private static <T> T call(ClassLoader loader, StoreClock clock, Supplier<T> call) {
    long start = System.nanoTime();
    try (var unused = ContextLoader.set(loader)) {
      return call.get();
    } catch (RuntimeException e) {
      throw ofStorage(e);
    } finally {
      clock.addSince(start);
    }
  }
}
