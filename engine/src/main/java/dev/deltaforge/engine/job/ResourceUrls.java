package dev.deltaforge.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.job.ClassPath.Resource;
import dev.deltaforge.guard.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/**
 * Gives a resource the {@code jar:file:} URL that it would have in plain Java. To read that very
 * URL opens no file, so a module then depends on the one entry, and not on the whole jar. Any URL
 * that is derived from it is left to the JDK.
 */
final class ResourceUrls extends URLStreamHandler {
  private static final Pattern NOT_ASCII = Pattern.compile("\\P{ASCII}+");

  private final Resource resource;
  private final Jars jars;
  private final String file;

  private ResourceUrls(Resource resource, Jars jars, String file) {
    this.resource = resource;
    this.jars = jars;
    this.file = file;
  }

  static URL of(Path jar) {
    try {
      return new URL("file", "", jar.toUri().getRawPath());
    } catch (MalformedURLException e) {
      throw new AssertionError("Every JDK knows this protocol.", e);
    }
  }

  static URL of(Resource resource, Jars jars) {
    try {
      String entry = inAscii(new URI(null, null, "/!/" + resource.name(), null));
      String file = of(resource.jar()) + entry.substring(1);
      return new URL("jar", "", -1, file, new ResourceUrls(resource, jars, file));
    } catch (MalformedURLException | URISyntaxException e) {
      throw new AssertionError("Any absolute path can be quoted.", e);
    }
  }

  /** {@link URI#toASCIIString} would compose accents, and so name another entry. */
  private static String inAscii(URI uri) {
    return NOT_ASCII.matcher(uri.toString()).replaceAll(it -> URLEncoder.encode(it.group(), UTF_8));
  }

  @Override
  protected URLConnection openConnection(URL url) throws IOException {
    return url.getFile().equals(file) ? new Connection(url) : ofJdk(url).openConnection();
  }

  @Override
  protected void parseURL(URL url, String spec, int start, int limit) {
    try {
      // So far, the URL is a copy of its base, if it has one.
      URL parsed = new URL(url.getFile() == null ? null : ofJdk(url), spec);
      setURL(url, "jar", "", -1, null, null, parsed.getPath(), parsed.getQuery(), parsed.getRef());
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  @Override
  protected int hashCode(URL url) {
    return ofJdk(url).hashCode();
  }

  private static URL ofJdk(URL url) {
    try {
      return new URL(url.toExternalForm());
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private final class Connection extends JarURLConnection {
    private JarFile jar;

    Connection(URL url) throws MalformedURLException {
      super(url);
    }

    @Override
    public void connect() {}

    @Override
    public InputStream getInputStream() throws IOException {
      return resource.open();
    }

    @Override
    public long getContentLengthLong() {
      try {
        return resource.size();
      } catch (IOException unknown) {
        return -1;
      }
    }

    @Override
    public long getLastModified() {
      return LocalCopy.MODIFIED.toMillis();
    }

    @Override
    public String getContentType() {
      String type = guessContentTypeFromName(resource.name());
      return type == null ? "content/unknown" : type;
    }

    @Override
    public JarFile getJarFile() throws IOException {
      if (jar == null) {
        jars.open(resource.jar());
        jar = new JarFile(resource.jar().toFile());
      }
      return jar;
    }
  }
}
