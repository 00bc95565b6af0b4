package dev.deltaforge.client;

import dev.deltaforge.protocol.FileState;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;

/** A file's bytes for an upload. If the file changes, the server never gets the last of them. */
final class FileBody extends FilterInputStream {
  private final FileState state;
  private long sent;

  private FileBody(FileState state) throws IOException {
    super(Files.newInputStream(state.file()));
    this.state = state;
  }

  static BodyPublisher of(FileState state) {
    return state.size() == 0
        ? BodyPublishers.noBody()
        : BodyPublishers.fromPublisher(
            BodyPublishers.ofInputStream(() -> open(state)), state.size());
  }

  /** For null, the HTTP client fails the request. */
  private static InputStream open(FileState state) {
    try {
      return new FileBody(state);
    } catch (IOException gone) {
      return null;
    }
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (sent >= state.size()) {
      return -1;
    }
    int count = in.read(into, offset, length);
    sent = count < 0 ? state.size() : sent + count;
    if (sent >= state.size()) {
      close();
      state.checkUnchanged();
    }
    return count;
  }
}
