package dev.deltaforge.formats.source;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/**
 * Reads a local store's files, but through no link below its top folders. Each name is opened from
 * the folder before it, so a link that is swapped in after a check is not followed either.
 */
record UnlinkedFiles(String root) implements FileIO {
  @Override
  public NewFile create(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OpenFile open(String name) {
    Path path = Path.of(name);
    Path top = Path.of(root).resolve(path.getName(0));
    Path rest = path.subpath(1, path.getNameCount());
    try (DirectoryStream<Path> folder = Files.newDirectoryStream(top)) {
      return new Reader(
          name,
          folder instanceof SecureDirectoryStream<Path> secure
              ? open(secure, rest)
              : Files.newByteChannel(top.resolve(rest), NOFOLLOW_LINKS));
    } catch (IOException e) {
      throw LocalReads.failure(name, e);
    }
  }

  private static SeekableByteChannel open(SecureDirectoryStream<Path> folder, Path rest)
      throws IOException {
    if (rest.getNameCount() == 1) {
      return folder.newByteChannel(rest, Set.of(StandardOpenOption.READ, NOFOLLOW_LINKS));
    }
    try (SecureDirectoryStream<Path> inner =
        folder.newDirectoryStream(rest.getName(0), NOFOLLOW_LINKS)) {
      return open(inner, rest.subpath(1, rest.getNameCount()));
    }
  }

  private record Reader(String name, SeekableByteChannel channel) implements OpenFile {
    @Override
    public synchronized void read(long position, byte[] into, int offset, int length) {
      try {
        channel.position(position);
        for (ByteBuffer rest = ByteBuffer.wrap(into, offset, length); rest.hasRemaining(); ) {
          if (channel.read(rest) < 0) {
            throw new EOFException();
          }
        }
      } catch (IOException e) {
        throw LocalReads.failure(name, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw LocalReads.failure(name, e);
      }
    }
  }
}
