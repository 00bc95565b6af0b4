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

/**
 * The store's files, for a thread that runs under the job's class loader. Each call switches back
 * to the engine's loader, because Hadoop finds its classes and settings through the context class
 * loader, and the threads that it starts inherit it.
 */
record EngineFiles(FileIO files, ClassLoader loader) implements FileIO {
  /** Must be called before the job's loader is set. */
  static FileIO of(FileIO files) {
    return new EngineFiles(files, Thread.currentThread().getContextClassLoader());
  }

  @Override
  public NewFile create(String path) {
    try (var unused = ContextLoader.set(loader)) {
      return new Writer(files.create(path), loader);
    } catch (RuntimeException e) {
      throw ofStorage(e);
    }
  }

  @Override
  public OpenFile open(String path) {
    try (var unused = ContextLoader.set(loader)) {
      return new Reader(files.open(path), loader);
    } catch (RuntimeException e) {
      throw ofStorage(e);
    }
  }

  @Override
  public void prefetch(String path, int length) {
    try (var unused = ContextLoader.set(loader)) {
      files.prefetch(path, length);
    } catch (RuntimeException e) {
      throw ofStorage(e);
    }
  }

  @Override
  public Optional<LongSupplier> cacheMisses() {
    try (var unused = ContextLoader.set(loader)) {
      return files.cacheMisses();
    } catch (RuntimeException e) {
      throw ofStorage(e);
    }
  }

  private record Writer(NewFile file, ClassLoader loader) implements NewFile {
    @Override
    public void write(byte[] bytes, int offset, int length) {
      try (var unused = ContextLoader.set(loader)) {
        file.write(bytes, offset, length);
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public void endWriting() {
      try (var unused = ContextLoader.set(loader)) {
        file.endWriting();
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public void finish() {
      try (var unused = ContextLoader.set(loader)) {
        file.finish();
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public void close() {
      try (var unused = ContextLoader.set(loader)) {
        file.close();
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }
  }

  private record Reader(OpenFile file, ClassLoader loader) implements OpenFile {
    @Override
    public void read(long position, byte[] into, int offset, int length) {
      try (var unused = ContextLoader.set(loader)) {
        file.read(position, into, offset, length);
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public boolean distrust() {
      try (var unused = ContextLoader.set(loader)) {
        return file.distrust();
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public Optional<OpenFile> behindCopy() {
      try (var unused = ContextLoader.set(loader)) {
        return file.behindCopy().map(original -> new Reader(original, loader));
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
    }

    @Override
    public void close() {
      try (var unused = ContextLoader.set(loader)) {
        file.close();
      } catch (RuntimeException e) {
        throw ofStorage(e);
      }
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
}
