package dev.deltaforge.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.function.Function;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;

/**
 * Lets one process tell another which NameNode to ask. Each executor would otherwise wait out its
 * own timeout at a frozen one, long after the driver has found the next. Thread-safe.
 *
 * <p>A hint causes an ordinary failover, which is counted. It holds until its NameNode fails a
 * call.
 */
final class NameNodeHint {
  private volatile String lastAnswered = "";
  private volatile String preferred = "";
  private String lastHint = "";

  String lastAnswered() {
    return lastAnswered;
  }

  /** A hint that is only repeated counts once, since it may have proved wrong. */
  synchronized void prefer(String name) {
    if (!name.equals(lastHint)) {
      lastHint = name;
      preferred = name;
    }
  }

  /** Stands before the NameNode of that name. {@code cluster} finds the others by theirs. */
  ClientProtocol before(
      ClientProtocol nameNode, String name, Function<String, Optional<ClientProtocol>> cluster) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() != ClientProtocol.class) {
            return method.invoke(nameNode, arguments);
          }
          String wanted = preferred;
          Optional<ClientProtocol> other =
              wanted.isEmpty() || wanted.equals(name) ? Optional.empty() : cluster.apply(wanted);
          if (other.isPresent()) {
            throw diversionTo(other.get(), wanted);
          }
          try {
            Object answer = method.invoke(nameNode, arguments);
            lastAnswered = name;
            return answer;
          } catch (InvocationTargetException e) {
            forget(name);
            throw e.getCause();
          }
        };
    Class<?> type = nameNode.getClass();
    return (ClientProtocol)
        Proxy.newProxyInstance(type.getClassLoader(), type.getInterfaces(), handler);
  }

  /**
   * Returns what makes Hadoop fail over if the other NameNode is active, and else try here again.
   * The question also uses up the id that Hadoop has set aside for the call, as something must.
   */
  private IOException diversionTo(ClientProtocol other, String name) {
    try {
      other.getFileInfo("/");
      return new StandbyException("The driver has turned to " + name);
    } catch (IOException wrongHint) {
      forget(name);
      return new RetriableException(wrongHint);
    }
  }

  private synchronized void forget(String name) {
    if (preferred.equals(name)) {
      preferred = "";
    }
  }
}
