package dev.deltaforge.engine.watch;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.List;

/**
 * Shows {@link XmlIncludes} what the JDK's XML parsers fetch from a service. It stands in for the
 * JDK's handlers as {@link FileUrls} does, but only while a job compiles something. Any other
 * caller gets the JDK's own connection.
 */
final class HttpUrls extends URLStreamHandler {
  private static final List<String> PROTOCOLS = List.of("http", "https");

  private static int watchers;

  private final URLStreamHandler original;

  private HttpUrls(URLStreamHandler original) {
    this.original = original;
  }

  static synchronized void watch() {
    watchers++;
    for (String protocol : PROTOCOLS) {
      FileUrls.replaceHandler(protocol, it -> it instanceof HttpUrls ? it : new HttpUrls(it));
    }
  }

  static synchronized void stopWatching() {
    if (--watchers == 0) {
      for (String protocol : PROTOCOLS) {
        FileUrls.replaceHandler(protocol, it -> it instanceof HttpUrls ours ? ours.original : it);
      }
    }
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    URLConnection connection = withOriginal(url).openConnection();
    return connection instanceof HttpURLConnection http
            && XmlIncludes.areWatched()
            && FileUrls.parsersCaller().isPresent()
        ? new Watched(http)
        : connection;
  }

  @Override
  protected URLConnection openConnection(URL url, Proxy proxy) throws IOException {
    return withOriginal(url).openConnection(proxy);
  }

  @Override
  protected int getDefaultPort() {
    try {
      return new URL("", "", -1, "", original).getDefaultPort();
    } catch (IOException e) {
      throw new IllegalStateException("A URL with a handler was refused.", e);
    }
  }

  private URL withOriginal(URL url) throws IOException {
    return new URL(null, url.toExternalForm(), original);
  }

  /** Passes on all that a parser asks of a connection. */
  private static final class Watched extends HttpURLConnection {
    private final HttpURLConnection real;

    Watched(HttpURLConnection real) {
      super(real.getURL());
      this.real = real;
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return XmlIncludes.hashed(real.getInputStream());
    }

    /** After a redirect, further includes are relative to the new address. */
    @Override
    public URL getURL() {
      return real.getURL();
    }

    @Override
    public void setRequestProperty(String key, String value) {
      real.setRequestProperty(key, value);
    }

    @Override
    public void setInstanceFollowRedirects(boolean follows) {
      real.setInstanceFollowRedirects(follows);
    }

    @Override
    public void connect() throws IOException {
      real.connect();
    }

    @Override
    public void disconnect() {
      real.disconnect();
    }

    @Override
    public boolean usingProxy() {
      return real.usingProxy();
    }
  }
}
