package dev.deltaforge.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.Set;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;

/**
 * Keeps connections that have shown no right to a share of the process's file descriptors and heap,
 * by closing the one that has been quiet longest. Thread-safe.
 */
final class AnonymousConnections implements Connection.Listener {
  private final long most;
  private final Set<EndPoint> quietestFirst = new LinkedHashSet<>();

  AnonymousConnections(long mostForTheHeap) {
    most =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? Math.min(mostForTheHeap, unix.getMaxFileDescriptorCount() / 3)
            : mostForTheHeap;
  }

  @Override
  public void onOpened(Connection connection) {
    EndPoint quietest = null;
    synchronized (this) {
      quietestFirst.add(socketOf(connection));
      if (quietestFirst.size() > most) {
        quietest = quietestFirst.iterator().next();
        quietestFirst.remove(quietest);
      }
    }
    if (quietest != null) {
      quietest.close();
    }
  }

  @Override
  public synchronized void onClosed(Connection connection) {
    quietestFirst.remove(socketOf(connection));
  }

  /** Notes a request that passed the access check in this role. */
  synchronized void passed(Request request, AccessRole role) {
    EndPoint socket = socketOf(request.getConnectionMetaData().getConnection());
    if (quietestFirst.remove(socket) && role == AccessRole.ANYONE) {
      quietestFirst.add(socket);
    }
  }

  private static EndPoint socketOf(Connection connection) {
    EndPoint end = connection.getEndPoint();
    return end instanceof EndPoint.Wrapper tls ? tls.unwrap() : end;
  }
}
